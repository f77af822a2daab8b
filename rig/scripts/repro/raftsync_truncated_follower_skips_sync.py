"""A former leader that truncates its log acknowledges the replacing entries before it has synced them.

Promises WR-01 and FT-19. Needs root, mkfs.ext4 and gcc. Both followers are killed, so the leader syncs a tail that is
never committed. It is paused, and the followers restart and elect a successor. The third node is killed, and the former
leader resumes with a slow disk. When one write is saved, all log nodes lose power, and the successor returns with an
empty disk. Expected: the write survives, because two nodes have synced it.
With --control, the leader is paused before the followers are killed, so it has no such tail.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from library_support import (
    INDEX,
    LOG_NODES,
    create_index,
    describe_response,
    is_saved,
    log_step,
    require_condition,
    run_command,
    simulate_power_loss,
    start_cluster_on_volumes,
    start_nodes,
    wait_for_saved_write,
)
from raftsync_support import enable_disk_faults

UP_OPTIONS = [
    "--regions",
    1,
    "--separate-roles",
    "--index-nodes",
    1,
    "--replicas",
    0,
    "--set",
    "raft.election_timeout=2s",
]
# The successor sends 2 entries per second during the first sync, and the write must be among them.
SYNC_DELAY_SECONDS = 15


def reproduce() -> list[str]:
    with (
        enable_disk_faults() as faults,
        start_cluster_on_volumes(LOG_NODES, "log", *UP_OPTIONS) as (cluster, volumes),
        ThreadPoolExecutor() as executor,
    ):
        url = cluster.get_url()
        create_index(url, replica_count=0)
        require_condition(is_saved(wait_for_saved_write(url, 30)), "a first write is saved")
        former_leader = require_condition(wait_until(cluster.get_leader, 30), "a leader is elected")
        followers = [node for node in LOG_NODES if node != former_leader]
        former_leader_pid = cluster.get_pid(former_leader)
        if IS_CONTROL:
            os.kill(former_leader_pid, signal.SIGSTOP)
            time.sleep(0.3)
        for node in followers:
            os.kill(cluster.get_pid(node), signal.SIGKILL)
        for _ in range(40):
            send_request("PUT", f"{url}/{INDEX}/_doc/uncommitted?timeout=50ms", {"price": 1}, timeout=2)
        os.kill(former_leader_pid, signal.SIGSTOP)
        faults.delay_syncs(volumes[former_leader].mount_point, SYNC_DELAY_SECONDS)

        log_offsets = {node: len(cluster.read_log(node)) for node in followers}
        restart = executor.submit(start_nodes, cluster, followers)
        successor = require_condition(
            wait_until(
                lambda: next(
                    (
                        node
                        for node in followers
                        if "HomeRole: leading term" in cluster.read_log(node)[log_offsets[node] :]
                    ),
                    None,
                ),
                60,
                interval=0.005,
            ),
            "the followers elect a successor",
        )
        # A leader sequences writes only after it has committed the entry that opens its epoch.
        require_condition(cluster.get_leader() == successor, f"{successor} answers as the leader")
        os.kill(cluster.get_pid(next(node for node in followers if node != successor)), signal.SIGKILL)
        os.kill(former_leader_pid, signal.SIGCONT)
        log_step(f"{successor} leads, and {former_leader} resumes with a sync delay of {SYNC_DELAY_SECONDS} s")
        response = send_request("PUT", f"{url}/{INDEX}/_doc/saved?timeout=55s", {"price": 1}, timeout=60)
        require_condition(is_saved(response), f"the write is saved, got {describe_response(response)}")
        seq_no = response.body["_seq_no"]
        log_step(f"the write is saved with _seq_no {seq_no}")

        simulate_power_loss(cluster, volumes)
        faults.clear_rules()
        restart.exception()
        run_command("find", volumes[successor].mount_point, "-mindepth", 1, "-delete")
        start_nodes(cluster, LOG_NODES)
        response = wait_for_saved_write(url, 60)
        require_condition(is_saved(response), f"writes resume after the power loss, got {describe_response(response)}")
        log_step(f"the next write has _seq_no {response.body['_seq_no']}")
        response = send_request("POST", f"{url}/{INDEX}/_update/saved", {"doc": {"price": 2}})
        return (
            []
            if is_saved(response)
            else [f"home has lost the write with _seq_no {seq_no}: {describe_response(response)}"]
        )


run_reproduction(reproduce)
