"""A log node with one unreadable sector in a table file reopens its store for ever, and never copies it from a peer.

Promises FT-05 and FT-01. Needs gcc. Reads of 4 KiB of one table file of a follower fail with EIO, under a light write
load. Expected: the node replaces the file, and stops failing.
With --control, the same 4 KiB are readable but overwritten with zeros, from which the node recovers.
"""

import time
from collections import Counter

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import LOG_NODES, create_index, find_log_lines, get_health, log_step, require_condition, send_bulk
from raftsync_support import enable_disk_faults

SECTOR_BYTES = 4096
BULK_SIZE = 1000
LOAD_SECONDS = 45
IDLE_SECONDS = 20


def reproduce() -> list[str]:
    # The small memtable makes the store flush and compact early, as that of any cluster does after some time.
    with enable_disk_faults() as faults, Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster:
        url = cluster.get_url()
        create_index(url)
        for offset in range(0, 8 * BULK_SIZE, BULK_SIZE):
            require_condition(
                len(send_bulk(url, range(offset, offset + BULK_SIZE))) == BULK_SIZE,
                f"the bulk at offset={offset} is saved",
            )
        leader = require_condition(wait_until(cluster.get_leader, 30), "a leader is elected")
        follower = next(node for node in LOG_NODES if node != leader)
        store_directory = cluster.directory / f"data/{follower}/log/store"
        require_condition(wait_until(lambda: any(store_directory.glob("*/*.sst")), 30), f"{follower} has a table file")
        time.sleep(2)
        table_file = max(store_directory.glob("*/*.sst"), key=lambda path: path.stat().st_size)
        sector_offset = table_file.stat().st_size // 2 // SECTOR_BYTES * SECTOR_BYTES
        if IS_CONTROL:
            with table_file.open("r+b") as file:
                file.seek(sector_offset)
                file.write(bytes(SECTOR_BYTES))
        else:
            faults.fail_reads(table_file, sector_offset, sector_offset + SECTOR_BYTES)
        log_step(f"damaged offset {sector_offset} of {table_file.name} on {follower}")

        health_counts = Counter()
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            send_bulk(url, range(BULK_SIZE), timeout=10)
            health_counts[get_health(url)["status"]] += 1
            time.sleep(0.5)
        failure_count = len(find_log_lines(cluster, follower, "failed, and is reopened"))
        log_step(f"under load: {failure_count} reopenings; health samples: {dict(health_counts)}")
        health_counts.clear()
        for _ in range(2 * IDLE_SECONDS):
            health_counts[get_health(url)["status"]] += 1
            time.sleep(0.5)
        failures = find_log_lines(cluster, follower, "failed, and is reopened")
        log_step(f"idle: {len(failures) - failure_count} reopenings; health samples: {dict(health_counts)}")
        if not table_file.exists():
            return []
        require_condition(failures, f"{follower} reads the damaged sector")
        return [f"{follower} still uses {table_file.name} after {len(failures)} reopenings: {failures[-1][-260:]}"]


run_reproduction(reproduce)
