"""RB-17, RB-18, FT-21, BR-02: a node with the roles relay and index that accepts no connection still counts as live.

As in bug 86, a firewall drops the connections that other nodes open to one index node. Here the index nodes are also relays,
as in the default layout; with --leaf they are leaf relays. A rebuild then never finishes, and a shard without a second copy
stops every other index. The control cuts that node off in both directions.
"""

import sys
import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import PeriodicRequests, create_index, load_documents, require_status, wait_for_watermark
from partition_support import PartitionedCluster, create_nodes, enter_network_namespace

REBUILD_TIMEOUT = 80
VISIBILITY_TIMEOUT = 20
LOG_NODE_ROLES = "log, relay, gateway" if "--leaf" in sys.argv else "log, gateway"


def reproduce() -> list[str]:
    nodes = {**create_nodes("east", LOG_NODE_ROLES), **create_nodes("east", "relay, index", 3, "index")}
    with PartitionedCluster(nodes) as cluster:

        def isolate_index_node() -> None:
            (cluster.cut_links if IS_CONTROL else cluster.block_connections)(cluster.list_nodes(), ["east-index2"])
            time.sleep(3)

        violations, url = [], cluster.get_url("east-1")
        create_index(url, "listings", 3)
        wait_for_watermark(url, "listings", load_documents(url, "listings", 1000))
        rebuild_url = f"{url}/listings/_rebuild"
        with PeriodicRequests(lambda _: cluster.send_write("east-1"), 0.1):
            time.sleep(3)
            isolate_index_node()
            start_time = time.monotonic()
            require_status(send_request("POST", rebuild_url, {"settings": {"number_of_shards": 4}}), 202)
            is_active = wait_until(
                lambda: send_request("GET", rebuild_url).body.get("state") == "active", REBUILD_TIMEOUT
            )
        if is_active:
            print(f"the rebuild was active after {time.monotonic() - start_time:.1f} s")
        else:
            violations.append(f"after {REBUILD_TIMEOUT} s, the rebuild is {send_request('GET', rebuild_url).body}")

        cluster.heal_links()
        create_index(url, "scratch", 3, number_of_replicas=0)
        time.sleep(5)
        cluster.wait_for_green()
        isolate_index_node()
        require_status(send_request("DELETE", f"{url}/listings/_doc/1"), 200)
        if not wait_until(lambda: send_request("GET", f"{url}/listings/_doc/1").status == 404, VISIBILITY_TIMEOUT):
            violations.append(
                f"a delete in [listings], which has two copies, was invisible for {VISIBILITY_TIMEOUT} s; "
                f"problems={cluster.get_health('east-1')['problems']}"
            )
        return violations


enter_network_namespace()
run_reproduction(reproduce)
