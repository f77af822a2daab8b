#!/usr/bin/env python3
"""usage: idle-cpu.py SECONDS PID...

Prints the mean CPU use and wake-up rate of the processes, in total and by thread name.
"""
import re
import sys
import time
from collections import Counter
from pathlib import Path


def read_threads() -> dict[Path, tuple[str, int, int]]:
    """Returns the name, the CPU time in nanoseconds and the count of time slices of each thread."""
    threads = {}
    for pid in sys.argv[2:]:
        for directory in Path(f"/proc/{pid}/task").iterdir():
            try:
                cpu_nanos, _, slice_count = map(int, (directory / "schedstat").read_text().split())
                name = re.sub(r"\d+|\n", "", (directory / "comm").read_text())
            except (FileNotFoundError, ProcessLookupError):
                continue
            threads[directory] = (name, cpu_nanos, slice_count)
    return threads


before = read_threads()
time.sleep(int(sys.argv[1]))
process_seconds = int(sys.argv[1]) * len(sys.argv[2:])
millicores: Counter[str] = Counter()
wake_ups: Counter[str] = Counter()
for thread, (thread_name, nanos, count) in read_threads().items():
    _, first_nanos, first_count = before.get(thread, ("", 0, 0))
    for key in (thread_name, "total"):
        millicores[key] += (nanos - first_nanos) / 1e6 / process_seconds
        wake_ups[key] += (count - first_count) / process_seconds
print(
    "millicores (wake-ups/s):",
    "; ".join(f"{key} {value:.1f} ({wake_ups[key]:.0f})" for key, value in millicores.most_common(22)),
)
