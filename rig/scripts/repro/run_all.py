#!/usr/bin/env python3
"""Runs the reproduction scripts of journal/bugs/README.md, and prints one line for each.

The script of an open bug is expected to fail. Exits with 1 if any other script fails, or if a setup fails.
"""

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
from typing import NamedTuple

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[2]
BUG_LIST_PATH = PROJECT_DIRECTORY / "journal/bugs/README.md"
SCRIPT_PATTERN = re.compile(r"`([^`]+)`")
RELEASE_PATTERN = re.compile(r"TIDEMARK_PREVIOUS_HOME \(([\d.]+)\)")
CORES_PER_JOB = 5
# Without the optimizing compiler, a short-lived cluster needs far less CPU.
DEFAULT_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=6"


class Bug(NamedTuple):
    number: int
    script_names: list[str]  # each may end with options
    expected_failures: list[str]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", help="bug numbers or ranges, such as 8 21-25; by default, all")
    parser.add_argument("--quick", action="store_true", help="run only the scripts in quick.txt")
    parser.add_argument("--control", action="store_true", help="omit each trigger; every script must then pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_JOB))
    parser.add_argument("--first-port", type=int, default=5000, help="each job takes 400 ports from here on")
    parser.add_argument("--output-directory", type=Path, help="receives each script's log")
    parser.add_argument(
        "--release", nargs=2, action="append", default=[], metavar=("VERSION", "DIRECTORY"), help="a built release"
    )
    return parser.parse_args()


def read_bugs() -> list[Bug]:
    """Parses the table rows, whose first two cells are the number and the status, and whose last names the scripts."""
    rows = re.findall(r"^\| \[?(\d+)[^|]*\| (\w+) \|.*\|([^|\n]*)\|$", BUG_LIST_PATH.read_text(), re.MULTILINE)
    bugs = []
    for number, status, cell in rows:
        open_part = "" if status == "fixed" else cell.partition("fixed part:")[0]
        bugs.append(Bug(int(number), SCRIPT_PATTERN.findall(cell), SCRIPT_PATTERN.findall(open_part)))
    return bugs


def select_script_names(bugs: list[Bug], arguments: argparse.Namespace) -> list[str]:
    bounds = [[int(bound) for bound in bug_range.split("-")] for bug_range in arguments.bugs]
    selected_bugs = [bug for bug in bugs if not bounds or any(pair[0] <= bug.number <= pair[-1] for pair in bounds)]
    names = list(dict.fromkeys(name for bug in selected_bugs for name in bug.script_names))
    if arguments.quick:
        return [name for name in (SCRIPT_DIRECTORY / "quick.txt").read_text().split() if name in names]
    return names


def run_script(name: str, is_failure_expected: bool, arguments: argparse.Namespace, free_jobs: queue.Queue) -> bool:
    """Runs one script on the cores and ports of a job from free_jobs, and returns whether its result is acceptable."""
    job_index = free_jobs.get()
    first_port = arguments.first_port + 400 * job_index
    environment = {
        "TIDEMARK_JAVA_OPTS": DEFAULT_JAVA_OPTIONS,
        "TIDEMARK_HOME": str(PROJECT_DIRECTORY),
        **os.environ,
        "PYTHONDONTWRITEBYTECODE": "1",
        "TIDEMARK_BASE_PORT": str(first_port),
        "TIDEMARK_FIRST_PORT": str(first_port + 200),
    }
    cores = sorted(os.sched_getaffinity(0))
    command = ["taskset", "--cpu-list", ",".join(map(str, cores[job_index % len(cores) :: arguments.jobs]))]
    command += ["timeout", "--foreground", "--kill-after=90", "900"]
    stem, *options = name.split()
    script_path = SCRIPT_DIRECTORY / f"{stem}.py"
    required_versions = RELEASE_PATTERN.findall(script_path.read_text())
    environment |= {"TIDEMARK_FIRST_HOME": path for version, path in arguments.release if version == "0.1.0"}
    environment |= {
        "TIDEMARK_PREVIOUS_HOME": path for version, path in arguments.release if version in required_versions
    }
    command += [sys.executable, "-u", str(script_path), *options]
    command += ["--control"] if arguments.control else []
    log_path = arguments.output_directory / f"{name}.log"
    start_time = time.monotonic()
    with log_path.open("w") as log_file:
        exit_code = subprocess.call(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
        )
    free_jobs.put(job_index)
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    verdicts = {0: "xpass", 1: "xfail"} if is_failure_expected else {0: "pass", 1: "FAIL"}
    verdict = verdicts.get(exit_code, "ERROR")
    print(f"{verdict:5} {name} ({time.monotonic() - start_time:.0f} s): {last_line[:200]}", flush=True)
    return verdict not in ("FAIL", "ERROR")


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="tidemark-repro-logs-"))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    bugs = read_bugs()
    names = select_script_names(bugs, arguments)
    if not names:
        sys.exit(f"{BUG_LIST_PATH} names no script for {arguments.bugs}")
    expected_failures = {name for bug in bugs if not arguments.control for name in bug.expected_failures}
    free_jobs: queue.Queue = queue.Queue()
    for job_index in range(arguments.jobs):
        free_jobs.put(job_index)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(
            executor.map(lambda name: run_script(name, name in expected_failures, arguments, free_jobs), names)
        )
    print(f"{results.count(False)} of {len(results)} failed unexpectedly; the logs are in {arguments.output_directory}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
