"""WR-05: while the stores of all log nodes stall, leadership rotates, and writes stop.

The table files of every store cannot be written for STALL_SECONDS. Expected: single writes continue, because the log
works and the leader's buffer for unstored writes has room. With --control, only the leader's store stalls.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_bulk_body
from homelog_support import INDEX, create_index, print_step, require_condition, wait_for_leader
from logdelay_support import NODES, RUNNING, TABLE_WRITES_HANG, check_writes, enable_disk_delays

STALL_SECONDS = 25


def reproduce() -> list[str]:
    options = ["--regions", 1, "--heap", "1g", "--set", "store.memory=32mb"]
    with enable_disk_delays() as disks, Cluster(*options) as cluster:
        url = cluster.get_url()
        create_index(url)
        for node in [wait_for_leader(cluster)] if IS_CONTROL else NODES:
            disks.set_state(node, TABLE_WRITES_HANG)
        with PeriodicRequests(lambda i: send_request("PUT", f"{url}/{INDEX}/_doc/{i}?timeout=10s", {}), 0.2) as writes:
            try:
                for first_id in range(0, 1500, 100):
                    body = create_bulk_body(range(first_id, first_id + 100), 10_000)
                    send_request("POST", f"{url}/{INDEX}/_bulk?timeout=2s", body)
                time.sleep(STALL_SECONDS)
                health = send_request("GET", f"{url}/_cluster/health").body
            finally:
                for node in NODES:
                    disks.set_state(node, RUNNING)
            print_step(f"the stall has ended; health had the problems {health['problems']}")
            time.sleep(12)
        require_condition(health["status"] != "green", "no store has stalled")
        print_step(f"{sum(cluster.read_log(node).count('stops leading') for node in NODES)} terms have ended")
        return check_writes(writes.samples)


run_reproduction(reproduce)
