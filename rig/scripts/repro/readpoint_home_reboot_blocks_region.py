"""FT-20: after a reboot of home on its current disks, a region with one dead relay does not answer again.

us-west-3 is dead. us-west-2 reboots, and so do the log nodes. No disk is old and no write is lost. Expected: us-west answers once
us-west-3 starts empty, and not before (docs/guarantees.md). With --control, the log nodes restart without a reboot, and us-west-3 stays dead.
With --expired, us-west-2 does not reboot, but is stopped for 35 s.
With --two-regions, see rollback_support.py.
"""

import shutil
import sys
import time
from contextlib import ExitStack
from typing import Callable

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    log_step,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)
from rollback_support import REGION_COUNT, start_rebooted_nodes

READ_TIMEOUT = 75


def restart_home(cluster: Cluster, start_log_nodes: Callable[[], None]) -> int:
    """Returns the _seq_no of a write after the restart."""
    kill_nodes(cluster, LOG_NODES)
    for node in [] if IS_CONTROL else LOG_NODES:
        shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
    start_log_nodes()
    wait_for_leader(cluster.get_url())
    return write_bulk(cluster.get_url(), "listings", {"1": {"price": 1}})[0]["_seq_no"]


def reproduce() -> list[str]:
    with Cluster("--regions", REGION_COUNT, "--replicas", 2) as cluster, ExitStack() as stack:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")

        def get_status(seq_no: int) -> int:
            return send_request("GET", f"{region_url}/listings/_doc/1?min_watermark={seq_no}").status

        create_index(url, "listings")
        seq_no = write_bulk(url, "listings", {"1": {"price": 1}})[0]["_seq_no"]
        wait_until(lambda: get_status(seq_no) == 200, 30)
        wait_for_green(region_url)
        kill_nodes(cluster, ["us-west-3"])
        seq_no = restart_home(cluster, lambda: start_nodes(cluster, LOG_NODES))
        if not wait_until(lambda: get_status(seq_no) == 200, READ_TIMEOUT):
            return [f"with two running relays, a read has status {get_status(seq_no)}, expected 200"]
        log_step("two running relays follow the restarted home")

        kill_nodes(cluster, ["us-west-2"])
        stop_time = time.monotonic()
        seq_no = restart_home(cluster, lambda: start_rebooted_nodes(cluster, stack, LOG_NODES))
        if "--expired" in sys.argv:
            time.sleep(max(0, stop_time + 35 - time.monotonic()))
        else:
            shutil.rmtree(get_ack_marker_directory(cluster.directory, "us-west-2"))
        start_nodes(cluster, ["us-west-2"])
        log_step("us-west-2 has started")
        if not IS_CONTROL:
            if wait_until(lambda: get_status(0) == 200, 40):
                return ["us-west answers without us-west-3, which may hold a later read point"]
            start_nodes(cluster, ["us-west-3"], "--wipe")
        if not wait_until(lambda: get_status(seq_no) == 200, READ_TIMEOUT):
            return [f"{READ_TIMEOUT} s after the start of us-west-2, a read has status {get_status(0)}, expected 200"]
        log_step("us-west answers")
        return []


run_reproduction(reproduce)
