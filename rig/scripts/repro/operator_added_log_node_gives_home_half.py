"""With log nodes 2+2+1, no accepted change may silently end the survival of the loss of home (LR-04, LR-01).

docs/membership.md advises a further log node, so that lost ones are replaced. The script adds one at home, which then has three of six.
Expected: the addition gets 400, or health names the risk, or writes resume after the destruction of home. --control adds no node.
"""

import time

from consensus_support import (
    EAST,
    WEST,
    create_listing_index,
    get_port_options,
    is_green,
    list_gateways,
    try_write,
    wait_for_write,
)
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import require_condition
from operator_support import LOG_NODES, get_health, kill_nodes, log_step, run_membership_command

ADDED_NODE = "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--log-regions", 3, "--rtt", "80ms..130ms", *get_port_options()) as cluster:
        urls = [url for _, url in list_gateways(cluster)]
        create_listing_index(urls[0])
        home_nodes = list(LOG_NODES)
        if not IS_CONTROL:
            cluster.run_local("add", ADDED_NODE, "--region", EAST, "--roles", "log,relay")
            home_nodes.append(ADDED_NODE)
            if run_membership_command(cluster, "add", ADDED_NODE, check=False).returncode != 0:
                return []
            time.sleep(5)
        require_condition(wait_until(lambda: is_green(urls), 90), "every region is green")
        warnings = [warning for url in urls for warning in get_health(url)["warnings"]]
        log_step(f"every region is green, with the warnings {warnings}")
        if any("log nodes" in warning for warning in warnings):
            return []
        kill_nodes(cluster, home_nodes)
        if wait_for_write([cluster.get_url(WEST)], 30):
            return []
        return [f"30 s after the destruction of home, a write in {WEST} gets {try_write(cluster.get_url(WEST), 8)[:2]}"]


run_reproduction(reproduce)
