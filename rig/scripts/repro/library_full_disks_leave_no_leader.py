"""After the log disks were full for a few seconds, no leader is ever elected, although the space is back.

Promises FT-07 and FT-20. Needs root and mkfs.xfs. Each `log` directory is an XFS volume. Log nodes hold the same data,
so all three fill up together. The space is freed after 15 s. Expected: writes resume without an operator.
With --inodes, the volumes are ext4 and run out of inodes. With --control, they are ext4 and run out of blocks.
"""

import shutil
import sys
import time
from contextlib import suppress
from pathlib import Path

from harness import IS_CONTROL, run_reproduction
from library_support import (
    LOG_NODES,
    create_index,
    describe_response,
    fill_file_system,
    find_log_lines,
    get_health,
    is_running,
    is_saved,
    log_step,
    require_condition,
    send_bulk,
    start_cluster_on_volumes,
    wait_for_saved_write,
)

EXHAUSTS_INODES = "--inodes" in sys.argv and not IS_CONTROL
FULL_DISK_SECONDS = 15
WRITE_TIMEOUT_SECONDS = 45


def exhaust_inodes(mount_point: Path) -> Path:
    directory = mount_point / "filler"
    directory.mkdir()
    with suppress(OSError):
        for number in range(200_000):
            (directory / str(number)).touch()
    return directory


def reproduce() -> list[str]:
    volume_options = {} if IS_CONTROL or EXHAUSTS_INODES else {"mkfs_command": ("mkfs.xfs", "-q")}
    with start_cluster_on_volumes(LOG_NODES, "log", "--regions", 1, **volume_options) as (cluster, volumes):
        url = cluster.get_url()
        create_index(url)
        fill_volume = exhaust_inodes if EXHAUSTS_INODES else fill_file_system
        fillers = [fill_volume(volume.mount_point) for volume in volumes.values()]
        has_failed_bulk = any(not send_bulk(url, range(500), timeout=3) for _ in range(200))
        require_condition(has_failed_bulk, "a bulk fails on the full disks")
        log_step("the log disks are full, and writes fail")
        deadline = time.monotonic() + FULL_DISK_SECONDS
        while time.monotonic() < deadline:
            send_bulk(url, range(500), timeout=3)
            time.sleep(0.2)
        for filler in fillers:
            shutil.rmtree(filler) if EXHAUSTS_INODES else filler.unlink()
        log_step("the space is freed")
        response = wait_for_saved_write(url, WRITE_TIMEOUT_SECONDS)
        log_step(f"last write: {describe_response(response)}")
        if is_saved(response):
            return []
        for node in LOG_NODES:
            errors = find_log_lines(cluster, node, r"LeaderElection: .*Failed|raft-meta\.tmp")[-2:]
            log_step(f"{node}: is_running={is_running(cluster, node)} {[line[-130:] for line in errors]}")
        log_step(f"health problems: {get_health(url)['problems']}")
        return [
            f"no write was saved for {WRITE_TIMEOUT_SECONDS} s after the space was freed: {describe_response(response)}"
        ]


run_reproduction(reproduce)
