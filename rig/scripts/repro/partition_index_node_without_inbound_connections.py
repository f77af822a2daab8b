"""An index node that accepts no connection receives no records, but counts as live, so its region waits for it indefinitely.

A firewall drops the connections that other nodes open to one index node. A rebuild then never finishes (RB-17, RB-18), and a shard
without a second copy stops every other index (FT-21, BR-02). The control cuts that node off in both directions.
"""

import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import PeriodicRequests, create_index, load_documents, require_status, wait_for_watermark
from partition_support import PartitionedCluster, create_nodes, enter_network_namespace

REBUILD_TIMEOUT = 80
VISIBILITY_TIMEOUT = 20


def reproduce() -> list[str]:
    with PartitionedCluster(
        {**create_nodes("east", "log, relay, gateway"), **create_nodes("east", "index", 3, "index")}
    ) as cluster:

        def isolate_index_node() -> None:
            (cluster.cut_links if IS_CONTROL else cluster.block_connections)(cluster.list_nodes(), ["east-index1"])
            time.sleep(3)

        violations, url = [], cluster.get_url("east-1")
        create_index(url, "listings", 3)
        wait_for_watermark(url, "listings", load_documents(url, "listings", 1000))
        with PeriodicRequests(lambda _: cluster.send_write("east-1"), 0.1):
            time.sleep(3)
            isolate_index_node()
            start_time = time.monotonic()
            require_status(send_request("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": 4}}), 202)
            is_active = wait_until(
                lambda: send_request("GET", f"{url}/listings/_rebuild").body.get("state") == "active", REBUILD_TIMEOUT
            )
        if is_active:
            print(f"the rebuild was active after {time.monotonic() - start_time:.1f} s")
        else:
            violations.append(
                f"after {REBUILD_TIMEOUT} s, the rebuild is {send_request('GET', f'{url}/listings/_rebuild').body}"
            )

        cluster.heal_links()
        create_index(url, "scratch", 3, number_of_replicas=0)
        time.sleep(5)
        cluster.wait_for_green()
        isolate_index_node()
        require_status(send_request("DELETE", f"{url}/listings/_doc/1"), 200)
        if not wait_until(lambda: send_request("GET", f"{url}/listings/_doc/1").status == 404, VISIBILITY_TIMEOUT):
            health = send_request("GET", f"{url}/_cluster/health").body
            violations.append(
                f"a delete in [listings], which has two copies, was invisible for {VISIBILITY_TIMEOUT} s; problems={health['problems']}"
            )
        return violations


enter_network_namespace()
run_reproduction(reproduce)
