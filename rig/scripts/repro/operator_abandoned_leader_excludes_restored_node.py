"""OP-03: the leader of an abandoned history excludes a log node from the restored home.

Two log nodes are replaced after the backup. Their replacements are paused while the backup is restored onto its own three
nodes, then resume for 10 s, and are stopped. Expected: the restored home survives the loss of one node. With --control, the
replacements never resume.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from history_support import send_signal
from homelog_support import describe_response, get_data_directory, is_saved, require_condition, wait_for_saved_write
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    restore_node,
    run_membership_command,
    run_parallel,
    start_nodes,
)

REPLACEMENTS = {"us-east-1": "us-east-4", "us-east-2": "us-east-5"}
COMMON_NODE = "us-east-3"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, common_url = cluster.get_url(), cluster.get_url(gateway_index=1)
        create_index(url, "listings")
        backup_directory = create_backup(cluster)
        for old_node, new_node in REPLACEMENTS.items():
            cluster.run_local("add", new_node, "--region", "us-east", "--roles", "log,relay,index")
            run_membership_command(cluster, "replace", old_node, new_node, url=common_url)
        for node in REPLACEMENTS.values():
            send_signal(cluster, node, signal.SIGSTOP)
        try:
            kill_nodes(cluster, LOG_NODES)
            for node in LOG_NODES:
                shutil.rmtree(get_data_directory(cluster, node))
            run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), LOG_NODES)
            start_nodes(cluster, LOG_NODES)
            require_condition(is_saved(wait_for_saved_write([url], 60)), "the restored home saves no write")
            for node in [] if IS_CONTROL else REPLACEMENTS.values():
                send_signal(cluster, node, signal.SIGCONT)
            time.sleep(10)
        finally:
            kill_nodes(cluster, list(REPLACEMENTS.values()))
        kill_nodes(cluster, ["us-east-1"])
        response = wait_for_saved_write([url], 20)
        errors = [line for line in cluster.read_log(COMMON_NODE).splitlines() if "stays out of the group" in line]
        if is_saved(response):
            return []
        return [f"two restored nodes save no write: {describe_response(response)}; {COMMON_NODE} logs {errors[-1:]}"]


run_reproduction(reproduce)
