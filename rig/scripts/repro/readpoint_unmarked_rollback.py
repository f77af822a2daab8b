"""BR-04, BR-05: two relays still follow a rolled-back home if its first leader has restarted since the reboot.

As readpoint_region_follows_restored_history --rollback. But the snapshots are taken without a reboot, and the leader's is the
latest, so it wins the next election. Its process is restarted just before that. Expected: a deleted document does not reappear
without a re-seed. --control omits that restart.
With --two-regions, see rollback_support.py.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)
from rollback_support import HAS_TWO_REGIONS, REGION_COUNT, THIRD_REGION_NODES, start_forced_node, start_rebooted_nodes


def copy_home_disks(cluster: Cluster, source: str, target: str) -> None:
    for node in LOG_NODES:
        shutil.rmtree(cluster.directory / target / node, ignore_errors=True)
        shutil.copytree(cluster.directory / source / node, cluster.directory / target / node)


def reproduce() -> list[str]:
    options = ["--regions", REGION_COUNT, "--replicas", 2, "--set", "raft.election_timeout=2s"]
    with Cluster(*options) as cluster, ExitStack() as stack:
        url, region_url = cluster.get_url(), cluster.get_url("us-west", 1)
        document_url = f"{region_url}/listings/_doc/sold"
        create_index(url, "listings")
        write_bulk(url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        wait_for_green(region_url)
        kill_nodes(cluster, ["us-west-2", *THIRD_REGION_NODES])
        leader = wait_for_leader(url)
        followers = [node for node in LOG_NODES if node != leader]
        kill_nodes(cluster, followers)
        time.sleep(2)
        kill_nodes(cluster, [leader])
        copy_home_disks(cluster, "data", "snapshot")
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        wait_for_green(url)
        write_bulk(url, "listings", {"sold": None})
        refresh_region(region_url)
        before = send_request("GET", document_url)
        kill_nodes(cluster, ["us-west-1", "us-west-3"])
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
        copy_home_disks(cluster, "snapshot", "data")
        log_offset = len(cluster.read_log(leader))

        def wait_for_leader_log(text: str) -> None:
            if not wait_until(lambda: text in cluster.read_log(leader)[log_offset:], 60, 0.01):
                raise RuntimeError(f"node {leader} did not log [{text}] within 60 s")

        if HAS_TWO_REGIONS:
            # Forced followers would not wait for the leader.
            process = start_forced_node(cluster, stack, leader)
            wait_for_leader_log("cannot vote before")
        start_rebooted_nodes(cluster, stack, followers + THIRD_REGION_NODES)
        with ThreadPoolExecutor() as executor:
            if not HAS_TWO_REGIONS:
                executor.submit(cluster.run_local, "start", leader, check=False)
            wait_for_leader_log("resumes with")
            if not IS_CONTROL:
                time.sleep(0.5)
                if HAS_TWO_REGIONS:
                    process.kill()
                    process.wait()
                else:
                    kill_nodes(cluster, [leader])
        start_nodes(cluster, [] if IS_CONTROL else [leader])
        log_step(f"{wait_for_leader(url)} leads; {leader} has the longest log")
        start_nodes(cluster, ["us-west-3"], "--wipe")
        start_nodes(cluster, ["us-west-2"])
        if wait_until(lambda: send_request("GET", document_url).status == 200, 45):
            return [f"the deleted document had status {before.status}, and is found again without a re-seed"]
        return []


run_reproduction(reproduce)
