"""A log node whose store takes over half of its disk never rejoins after an outage beyond the Raft retention.

Promises FT-01, FT-02 and FT-04. Needs root. A node is killed, and misses more than the retention. Its `log` directory is
a volume of 1.5 times the store, plus raft.max_retention_bytes and channel.retention_bytes, which is more than
docs/sizing.md demands. After its restart it tries to download a checkpoint beside its obsolete store.
Expected: it recovers without an operator. With --control, it restarts with the same volume, emptied.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import (
    create_index,
    find_log_lines,
    get_health,
    log_step,
    require_condition,
    run_command,
    send_bulk,
)

NODE = "us-east-1"
SETTINGS = [
    "raft.retention_bytes=4mb",
    "raft.max_retention_bytes=8mb",
    "channel.retention_bytes=4mb",
    "store.memory=32mb",
]
RETAINED_BYTES = 12 << 20
STORED_DOCUMENT_COUNT = 12_000
MISSED_WRITE_COUNT = 2_000
PADDING_BYTES = 10_000
RECOVERY_TIMEOUT_SECONDS = 45


def load_documents(url: str, document_count: int) -> None:
    for offset in range(0, document_count, 100):
        is_complete = wait_until(lambda: len(send_bulk(url, range(offset, offset + 100), PADDING_BYTES)) == 100, 60)
        require_condition(is_complete, f"the bulk at offset={offset} is saved")


def check_recovery(cluster: Cluster, log_directory: Path) -> list[str]:
    usage = shutil.disk_usage(log_directory)
    log_step(f"{NODE} uses {usage.used >> 20} of {usage.total >> 20} MB")
    recovery_count = len(find_log_lines(cluster, NODE, "has recovered at"))
    cluster.run_local("start", NODE)
    if wait_until(
        lambda: len(find_log_lines(cluster, NODE, "has recovered at")) > recovery_count, RECOVERY_TIMEOUT_SECONDS
    ):
        log_step(f"{NODE} has recovered")
        return []
    failures = find_log_lines(cluster, NODE, "cannot copy a checkpoint")
    log_step(f"health problems: {get_health(cluster.get_url())['problems']}")
    return [
        f"{NODE} did not recover within {RECOVERY_TIMEOUT_SECONDS} s; {len(failures)} checkpoint copies failed: "
        f"{[line[25:] for line in failures[-1:]]}"
    ]


def reproduce() -> list[str]:
    options = [argument for setting in SETTINGS for argument in ("--set", setting)]
    with Cluster("--regions", 1, *options) as cluster:
        url = cluster.get_url()
        create_index(url)
        load_documents(url, STORED_DOCUMENT_COUNT)
        cluster.run_local("kill", NODE)
        load_documents(url, MISSED_WRITE_COUNT)

        log_directory = cluster.directory / "data" / NODE / "log"
        saved_directory = log_directory.rename(cluster.directory / "saved-log")
        log_directory.mkdir()
        volume_bytes = STORED_DOCUMENT_COUNT * PADDING_BYTES * 3 // 2 + RETAINED_BYTES
        run_command("mount", "-t", "tmpfs", "-o", f"size={volume_bytes}", "tmpfs", log_directory)
        try:
            if not IS_CONTROL:
                run_command("cp", "-a", f"{saved_directory}/.", log_directory)
            return check_recovery(cluster, log_directory)
        finally:
            cluster.run_local("kill", NODE, check=False)
            run_command("umount", "--lazy", log_directory)


run_reproduction(reproduce)
