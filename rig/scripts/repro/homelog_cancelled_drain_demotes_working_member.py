"""In 2+2+1, a drain and its cancellation must leave a log that survives the loss of home (LR-04).

us-west has a spare log node, which is down. While us-west is cut off, the drain of us-west-1 waits, and is cancelled. The link heals, and
home is destroyed. Expected: us-west-2 is still a member, and writes resume. --control omits the drain and its cancellation.
"""

import time

from consensus_support import WEST, create_listing_index, get_port_options, read_node_list, try_write, wait_for_write
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import require_condition
from operator_support import LOG_NODES, get_health, kill_nodes, log_step, require_success, run_membership_command

SPARE, DRAINED_NODE = "us-west-4", "us-west-1"


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--log-regions", 3, "--rtt", "80ms..130ms", *get_port_options()) as cluster:
        home_url, west_url = cluster.get_url(), cluster.get_url(WEST)
        create_listing_index(home_url)
        cluster.run_local("add", SPARE, "--region", WEST, "--roles", "log,relay")
        run_membership_command(cluster, "add", SPARE)
        kill_nodes(cluster, [SPARE])
        cluster.run_local("cut", WEST)
        if not IS_CONTROL:
            require_success("POST", f"{home_url}/_cluster/nodes/{DRAINED_NODE}/_drain")
            time.sleep(3)
            run_membership_command(cluster, "cancel-drain", DRAINED_NODE)
        cluster.run_local("heal")
        require_condition(wait_for_write([west_url], 60), f"{WEST} saves a write")
        require_condition(
            wait_until(lambda: read_node_list([home_url])["nodes"][DRAINED_NODE]["available"], 60), f"{WEST} reports"
        )
        time.sleep(10)
        spares = [name for name, node in read_node_list([home_url])["nodes"].items() if node["spare_log_node"]]
        log_step(f"spares: {spares}; home's health: {get_health(home_url)}")
        violations = [] if spares == [SPARE] else [f"the spares are {spares}, expected [{SPARE}]"]
        kill_nodes(cluster, LOG_NODES)
        if not wait_for_write([west_url], 25):
            violations.append(f"25 s after the loss of home, a write in {WEST} gets {try_write(west_url, 8)[:2]}")
        return violations


run_reproduction(reproduce)
