"""One relay that cannot reach a draining node makes it `safe_to_stop` while it serves a shard's only copy (OP-12).

The draining node is cut from relay east-1, and from the new holder, which therefore fetches the shard from home at
`backfill.max_rate`. That stands for the copy of a large shard. The control omits the cut from the relay.
"""

import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_index,
    find_longest_outage,
    load_documents,
    require_condition,
    require_status,
    wait_for_watermark,
)
from partition_support import PartitionedCluster, create_nodes, enter_network_namespace


def reproduce() -> list[str]:
    nodes = {**create_nodes("east", "log, relay, gateway"), **create_nodes("east", "index", 2, "index")}
    with PartitionedCluster(nodes, {"backfill.max_rate": "2mbit"}) as cluster:
        url = cluster.get_url("east-3")
        create_index(url, "listings", number_of_replicas=0)
        wait_for_watermark(url, "listings", load_documents(url, "listings", 10_000, 1000))
        # A new copy of generation 1 would replay the channel instead.
        require_status(send_request("POST", f"{url}/listings/_rebuild", {"source": "local"}), 202)
        require_condition(
            lambda: send_request("GET", f"{url}/listings/_rebuild").body.get("state") == "active", 60, "generation 2"
        )
        time.sleep(6)
        old_holder = next(
            node
            for node in cluster.list_nodes("index")
            if any((cluster.directory / "data" / node / "index").glob("*-*-*"))
        )
        cluster.cut_links([old_holder], cluster.list_nodes("index") + ([] if IS_CONTROL else ["east-1"]))
        time.sleep(2)

        def is_safe_to_stop() -> bool:
            listed_nodes = require_status(send_request("GET", f"{url}/_cluster/nodes"), 200).body["nodes"]
            return listed_nodes[old_holder]["safe_to_stop"]

        drain_time = time.monotonic()
        require_status(send_request("POST", f"{url}/_cluster/nodes/{old_holder}/_drain"), 200, 202)
        require_condition(is_safe_to_stop, 120, f"safe_to_stop of {old_holder}")
        drain_seconds = time.monotonic() - drain_time
        require_status(send_request("GET", f"{url}/listings/_count"), 200)
        cluster.processes[old_holder].terminate()
        with PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.5) as reads:
            time.sleep(20)
        outage_seconds, reason = find_longest_outage(reads.samples)
        summary = f"{old_holder} was safe_to_stop after {drain_seconds:.1f} s; after its SIGTERM, reads failed for {outage_seconds:.1f} s {reason}"
        print(summary)
        return [summary] if outage_seconds > 0 else []


enter_network_namespace()
run_reproduction(reproduce)
