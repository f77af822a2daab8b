#!/usr/bin/env python3
"""Times the syncs of a log while table-sized files are deleted at once, or truncated in paced steps."""

import argparse
import os
import threading
import time
from pathlib import Path

MIB = 1 << 20
FILE_MIB = 64
FILES_PER_DELETION = 6
STEP_MIB = 4
PACED_MIB_PER_SECOND = 128


def write_file(path: Path) -> Path:
    block = os.urandom(MIB)
    with open(path, "wb", buffering=0) as file:
        for _ in range(FILE_MIB):
            file.write(block)
        os.fsync(file)
    return path


def delete_files(paths: list[Path], paced: bool) -> None:
    for path in paths:
        with open(path, "r+b") as file:
            for size_mib in range(FILE_MIB - STEP_MIB, 0, -STEP_MIB) if paced else []:
                file.truncate(size_mib * MIB)
                os.fsync(file)
                time.sleep(STEP_MIB / PACED_MIB_PER_SECOND)
        path.unlink()
    # The file system may discard the blocks after the call has returned.
    time.sleep(2)


def measure_syncs(log_path: Path, paths: list[Path], paced: bool) -> None:
    deleter = threading.Thread(target=delete_files, args=(paths, paced))
    durations_ms: list[float] = []
    with open(log_path, "ab", buffering=0) as log:
        deleter.start()
        while deleter.is_alive():
            start_time = time.monotonic()
            log.write(bytes(50_000))
            os.fdatasync(log)
            durations_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.005)
    label = "no deletion" if not paths else "paced" if paced else "at once"
    print(f"{label}: longest syncs {[round(duration) for duration in sorted(durations_ms)[:-7:-1]]} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory on the disk under test")
    parser.add_argument("--age-seconds", type=float, default=60, help="the time between writing and deleting")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    groups = [[write_file(options.directory / f"{i}-{j}") for j in range(FILES_PER_DELETION)] for i in range(6)]
    time.sleep(options.age_seconds)
    log_path = options.directory / "log"
    measure_syncs(log_path, [], False)
    for index, paths in enumerate(groups):
        measure_syncs(log_path, paths, paced=index % 2 == 1)
    log_path.unlink()
    options.directory.rmdir()


if __name__ == "__main__":
    main()
