"""Health shows one relay's view, not what its gateway can serve; a gateway has no path to the leader through its own region.

OP-20: health is red although every read is answered, and green although every read fails.
WR-06, FT-10: writes through a gateway that lacks only its link to the leader wait for their whole timeout, and fail.
The control has no cuts.
"""

import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import create_index, get_reason
from partition_support import PartitionedCluster, create_nodes, enter_network_namespace

GATEWAY = "east-gateway"
WRITE_TIMEOUT = 15


def reproduce() -> list[str]:
    nodes = {**create_nodes("east", "log, relay"), **create_nodes("east", "index", 2, "index"), GATEWAY: "gateway"}
    with PartitionedCluster(nodes) as cluster:
        violations, url = [], cluster.get_url(GATEWAY)

        def replace_cut(node: str, other_nodes: list[str]) -> None:
            cluster.heal_links()
            time.sleep(4)
            cluster.wait_for_green()
            if not IS_CONTROL:
                cluster.cut_links([node], other_nodes)
            time.sleep(3)

        create_index(url, "listings")
        for node in [*cluster.list_nodes("relay"), GATEWAY]:
            replace_cut(node, cluster.list_nodes("index"))
            health = cluster.get_health(GATEWAY)
            read = send_request("GET", f"{url}/listings/_count?max_lag=3s")
            if (health["status"], read.status) in (("red", 200), ("green", 503)):
                violations.append(
                    f"{node} is cut from the index nodes: health is {health['status']} {health['problems']}, a read gets {read.status}"
                )

        replace_cut(GATEWAY, [cluster.wait_for_leader()])
        start_time = time.monotonic()
        write = cluster.send_write(GATEWAY, WRITE_TIMEOUT)
        if write.status != 201 and (seconds := time.monotonic() - start_time) > 5:
            violations.append(
                f"the gateway is cut from the leader only: a write got {write.status} after {seconds:.1f} s "
                f"({get_reason(write)}), and health is {cluster.get_health(GATEWAY)['status']}"
            )
        return violations


enter_network_namespace()
run_reproduction(reproduce)
