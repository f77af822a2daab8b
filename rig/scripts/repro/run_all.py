#!/usr/bin/env python3
"""Runs reproduction scripts from the project's root, and prints one line for each. Exits with 1 unless all pass."""

import argparse
import os
import queue
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
VERDICTS = {0: "pass", 1: "FAIL"}
# Without the optimizing compiler, a short-lived cluster needs far less CPU.
DEFAULT_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=6"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", default=["1-999"], help="numbers or ranges from BUGS.md, such as 8 21-25")
    parser.add_argument("--control", action="store_true", help="omit each trigger")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 5))
    parser.add_argument("--first-port", type=int, default=5000, help="each job takes 400 ports from here on")
    parser.add_argument("--output-directory", type=Path, help="receives each script's log")
    return parser.parse_args()


def list_scripts(bug_ranges: list[str]) -> list[Path]:
    bounds = [[int(bound) for bound in bug_range.split("-")] for bug_range in bug_ranges]
    rows = re.findall(r"^\| (\d+) \|.*\|([^|\n]*)\|$", (SCRIPT_DIRECTORY.parent / "BUGS.md").read_text(), re.MULTILINE)
    cells = [cell for number, cell in rows if any(pair[0] <= int(number) <= pair[-1] for pair in bounds)]
    return [SCRIPT_DIRECTORY / f"{name}.py" for name in dict.fromkeys(re.findall(r"`(\w+)`", " ".join(cells)))]


def run_script(script: Path, arguments: argparse.Namespace, free_ports: queue.Queue) -> bool:
    first_port = free_ports.get()
    environment = {
        "TIDEMARK_JAVA_OPTS": DEFAULT_JAVA_OPTIONS,
        **os.environ,
        "PYTHONDONTWRITEBYTECODE": "1",
        "TIDEMARK_BASE_PORT": str(first_port),
        "TIDEMARK_FIRST_PORT": str(first_port + 200),
    }
    options = ["--control"] if arguments.control else []
    command = ["timeout", "--foreground", "--kill-after=90", "900", sys.executable, "-u", str(script), *options]
    log_path = arguments.output_directory / f"{script.stem}.log"
    start_time = time.monotonic()
    with log_path.open("w") as log_file:
        exit_code = subprocess.call(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
        )
    free_ports.put(first_port)
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    verdict = VERDICTS.get(exit_code, "ERROR")
    print(f"{verdict:5} {script.stem} ({time.monotonic() - start_time:.0f} s): {last_line[:200]}", flush=True)
    return exit_code == 0


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="tidemark-repro-logs-"))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scripts = list_scripts(arguments.bugs)
    if not scripts:
        sys.exit(f"BUGS.md names no script for {arguments.bugs}")
    free_ports: queue.Queue = queue.Queue()
    for job_index in range(arguments.jobs):
        free_ports.put(arguments.first_port + 400 * job_index)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda script: run_script(script, arguments, free_ports), scripts))
    print(f"{sum(results)} of {len(results)} pass; the logs are in {arguments.output_directory}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
