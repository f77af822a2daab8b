"""FT-04: with one of five log nodes dead, a node without an acknowledgement marker stays out while its term is above the leader's.

The node gets that term from a start on a copy of the dead node's log directory, which counts as an old disk. Expected: it
rejoins under a new member id. With --control, it reboots on its own disk.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from history_support import get_ack_marker_directory
from homelog_support import (
    count_recoveries,
    create_index,
    get_data_directory,
    list_log_nodes,
    load_documents,
    wait_for_leader,
)
from operator_support import kill_nodes

RECOVERY_TIMEOUT_SECONDS = 45


def reproduce() -> list[str]:
    # A spurious election on a busy machine must not end the wait.
    with Cluster("--regions", 1, "--log-nodes", 5, "--set", "raft.election_timeout=2s") as cluster:
        create_index(cluster.get_url())
        load_documents(cluster.get_url(), "listing", 100)
        leader = wait_for_leader(cluster)
        dead_node, node = [name for name in list_log_nodes(cluster) if name != leader][:2]
        kill_nodes(cluster, [dead_node, node])
        shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
        if not IS_CONTROL:
            shutil.rmtree(get_data_directory(cluster, node) / "log")
            shutil.copytree(get_data_directory(cluster, dead_node) / "log", get_data_directory(cluster, node) / "log")
        recovery_count = count_recoveries(cluster, node)
        cluster.run_local("start", node)
        if wait_until(lambda: count_recoveries(cluster, node) > recovery_count, RECOVERY_TIMEOUT_SECONDS):
            return []
        warnings = [line for line in cluster.read_log(node).splitlines() if "LogRecovery" in line]
        return [f"{node} has not rejoined within {RECOVERY_TIMEOUT_SECONDS} s; it logs {warnings[-1:]}"]


run_reproduction(reproduce)
