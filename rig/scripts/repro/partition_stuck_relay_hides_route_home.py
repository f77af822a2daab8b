"""WR-06: a gateway refuses all writes if its region is fed through another, and the one relay that it polls receives nothing.

The link between west and home is cut. A firewall drops the connections that one relay of west opens, for each relay in turn.
Expected: writes pass through the region mid. With --control there is no firewall.
"""

import time

from harness import IS_CONTROL, run_reproduction
from history_support import create_index, get_reason, require_condition
from partition_support import ALL_ROLES, REGION_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

GATEWAY = "west-gateway"


def reproduce() -> list[str]:
    nodes = {
        **create_nodes("east", ALL_ROLES),
        **create_nodes("mid", REGION_ROLES),
        **create_nodes("west", "relay, index"),
        GATEWAY: "gateway",
    }
    with PartitionedCluster(nodes) as cluster:
        create_index(cluster.get_url("east-1"), "listings")
        violations = []
        for relay in cluster.list_nodes("relay", "west"):
            cluster.heal_links()
            cluster.cut_links(cluster.list_nodes(region="west"), cluster.list_nodes(region="east"))
            time.sleep(5)
            require_condition(lambda: cluster.send_write(GATEWAY).status == 201, 60, "a routed write")
            if not IS_CONTROL:
                cluster.block_connections([relay], nodes)
            time.sleep(10)
            response = cluster.send_write(GATEWAY)
            if response.status != 201:
                violations.append(f"a write failed while {relay} was stuck: {get_reason(response)}")
        return violations


enter_network_namespace()
run_reproduction(reproduce)
