#!/usr/bin/env python3
"""Appends one JSON line of a host's cumulative CPU, disk and network counters every two seconds.

Every tenth second, the line also has the node's metrics and, with --jcmd, the innermost frame of each thread.
"""

import argparse
import collections
import json
import re
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 2
DETAIL_INTERVAL_SAMPLES = 5
METRIC_PATTERN = re.compile(
    r"tidemark_(index_cpu|index_backf|index_backg|index_copied|search_queue_delay|search_rejected|read_stage"
    r"|home_write_latency|home_leader|relay_wan_bytes|thread_cpu|disk_free)"
)


def get_thread_group(thread_name: str) -> str:
    return re.sub(r"[-#\d ]+$", "", thread_name.strip())


def read_thread_times(pid: int) -> dict[str, list[int]]:
    """Returns the running and the runnable milliseconds of each group of live threads."""
    times: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            group = get_thread_group((task / "comm").read_text())
            running_ns, runnable_ns = (task / "schedstat").read_text().split()[:2]
        except OSError:
            continue
        times[group][0] += int(running_ns) // 1_000_000
        times[group][1] += int(runnable_ns) // 1_000_000
    return times


def read_counters(pid: int | None) -> dict[str, object]:
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counters: dict[str, object] = {
        "time": round(time.time(), 2),
        "cpu": [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]],
        "disk": {row[2]: [int(row[5]), int(row[9]), int(row[12])] for row in disks if row[2].startswith("vd")},
        "network": {row[0]: [int(row[1]), int(row[9])] for row in interfaces if row[0] != "lo"},
    }
    if pid:
        counters["process"] = [int(ticks) for ticks in Path(f"/proc/{pid}/stat").read_text().split()[13:15]]
    return counters


def read_metrics(url: str, config_directory: Path) -> dict[str, float]:
    key = (config_directory / "secrets/admin.api-key").read_text().strip()
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"})
    context = ssl.create_default_context(cafile=config_directory / "ca.crt")
    with urllib.request.urlopen(request, timeout=1.5, context=context) as response:
        rows = [line.rpartition(" ") for line in response.read().decode().splitlines() if METRIC_PATTERN.match(line)]
    return {name.removeprefix("tidemark_"): float(value) for name, _, value in rows if "_bucket" not in name}


def count_thread_frames(jcmd: str, pid: int) -> dict[str, int]:
    """Counts threads by group, state and their two innermost frames of the product."""
    dump = subprocess.run([jcmd, "-J-Xint", str(pid), "Thread.print"], capture_output=True, text=True, timeout=5).stdout
    counts: collections.Counter[str] = collections.Counter()
    for stack in dump.split("\n\n"):
        header = re.match(r'"([^"]+)".*\n\s*java.lang.Thread.State: (\w+)', stack)
        frames = re.findall(r"at dev\.tidemark\.[a-z.]+([\w$.]+)\(", stack)
        if header and frames:
            counts[f"{get_thread_group(header[1])} {header[2]} {'<'.join(frames[:2])}"] += 1
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid", type=int)
    parser.add_argument("--metrics-url")
    parser.add_argument("--config-directory", type=Path)
    parser.add_argument("--jcmd")
    arguments = parser.parse_args()
    for sample_index in range(10_000):
        sample = read_counters(arguments.pid)
        if arguments.pid and sample_index % DETAIL_INTERVAL_SAMPLES == 0:
            sample["threads"] = read_thread_times(arguments.pid)
            try:
                sample["metrics"] = read_metrics(arguments.metrics_url, arguments.config_directory)
                if arguments.jcmd:
                    sample["frames"] = count_thread_frames(arguments.jcmd, arguments.pid)
            except (OSError, subprocess.TimeoutExpired) as error:
                sample["error"] = str(error)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
