"""FT-20, FT-16: after a power loss of home, a region with one dead relay and rebooted ones never answers again.

All machines of home lose power, and that of one relay does not return. Expected: reads get 503, because old disks would look the
same, and resume once that relay starts empty (docs/guarantees.md). With --control, the log nodes keep running, and the relay stays dead.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_reason, get_ack_marker_directory, list_nodes
from operator_support import create_index, get_health, kill_nodes, log_step, start_nodes, wait_for_leader, write_bulk

RECOVERY_TIMEOUT = 75


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--separate-roles", "--index-nodes", 2) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {"1": {"price": 1}})
        running_nodes = list_nodes(cluster, "us-east", "log") if IS_CONTROL else []
        nodes = [node for node in cluster.read_endpoints()["nodes"] if node not in running_nodes]
        kill_nodes(cluster, nodes)
        for node in nodes:
            shutil.rmtree(get_ack_marker_directory(cluster.directory, node), ignore_errors=True)
        dead_relay = list_nodes(cluster, "us-east", "relay")[0]
        start_nodes(cluster, [node for node in nodes if node != dead_relay])
        log_step(f"{wait_for_leader(url)} leads")
        count_url = f"{url}/listings/_count"
        if not IS_CONTROL:
            if wait_until(lambda: send_request("GET", count_url).status == 200, 40):
                return [f"the region answers without {dead_relay}, which may hold a later read point"]
            start_nodes(cluster, [dead_relay], "--wipe")
        if wait_until(lambda: send_request("GET", count_url).status == 200, RECOVERY_TIMEOUT):
            log_step("the region answers")
            return []
        response = send_request("GET", count_url)
        return [
            f"{RECOVERY_TIMEOUT} s after the election, a read gets {response.status} {get_reason(response)}; "
            f"{get_health(url).get('problems')}"
        ]


run_reproduction(reproduce)
