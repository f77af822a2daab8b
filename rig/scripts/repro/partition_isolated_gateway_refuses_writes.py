"""A gateway that was isolated from its relays too reports green after the heal, and refuses writes with 503.

The gateway has no relay in its process, so it observes no lag during the cut. With --control, it reaches its relays throughout, and
the whole region is cut off instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import create_index, get_reason, require_condition
from partition_support import ALL_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

ROUND_COUNT = 8
CUT_SECONDS = 7


def reproduce_bug() -> list[str]:
    gateways = create_nodes("west", "gateway", 2, "g")
    roles_by_node = create_nodes("east", ALL_ROLES) | create_nodes("west", "relay, index") | gateways
    violations = []
    with PartitionedCluster(roles_by_node) as cluster:

        def check_first_write(gateway: str) -> str | None:
            url = f"{cluster.get_url(gateway)}/_cluster/health?wait_for_status=green&timeout=20ms"
            if not wait_until(lambda: send_request("GET", url).status == 200, 30, 0.005):
                raise RuntimeError(f"gateway {gateway} is not green 30 s after the heal")
            start = time.monotonic()
            response = cluster.send_write(gateway, timeout=30)
            summary = f"{gateway} is green, and a write got {response.status} in {time.monotonic() - start:.3f} s"
            print(summary)
            return None if response.status == 201 else f"{summary}: {get_reason(response)}"

        create_index(cluster.get_url("west-g1"), "listings")
        for round_number in range(ROUND_COUNT):
            for gateway in gateways:
                require_condition(lambda: cluster.send_write(gateway).status == 201, 30, f"a write through {gateway}")
            if IS_CONTROL:
                cluster.cut_links(cluster.list_nodes(region="west"), cluster.list_nodes(region="east"))
            else:
                cluster.cut_links(gateways, roles_by_node)
            time.sleep(CUT_SECONDS + round_number / ROUND_COUNT)
            cluster.heal_links()
            with ThreadPoolExecutor() as executor:
                violations += filter(None, executor.map(check_first_write, gateways))
    return violations


if __name__ == "__main__":
    enter_network_namespace()
    run_reproduction(reproduce_bug)
