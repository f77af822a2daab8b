"""RB-10: a ready region refuses previews for good, because of a document that has since been corrected.

The region builds while home cannot hear it, and meets a document that does not fit. The document is corrected before
home's paused index nodes read it, and home then switches. The control's document fits from the start.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, wait_for_rebuild_state
from region_support import REGION, list_nodes, send_checked


def signal_index_nodes(cluster: Cluster, command: str, region: str) -> None:
    for node in list_nodes(cluster, "index", region):
        cluster.run_local(command, node)


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--separate-roles", "--index-nodes", 1, "--replicas", 0) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url(REGION)
        send_checked("PUT", f"{url}/listings", {"settings": {"number_of_shards": 1}})
        index_documents(region_url, "listings", [("1", {"price": 5 if IS_CONTROL else "free"})])
        signal_index_nodes(cluster, "pause", "us-east")
        signal_index_nodes(cluster, "pause", REGION)
        body = {"mappings": {"properties": {"price": {"type": "long"}}}, "cutover": "manual"}
        send_checked("POST", f"{url}/listings/_rebuild", body)
        time.sleep(2)
        cluster.run_local("cut", REGION)
        signal_index_nodes(cluster, "resume", REGION)
        time.sleep(15)
        send_checked("PUT", f"{url}/listings/_doc/1", {"price": 0})
        signal_index_nodes(cluster, "resume", "us-east")
        send_checked("POST", f"{url}/listings/_rebuild/_cutover?region=us-east")
        wait_for_rebuild_state(url, "listings", "active", "us-east")
        cluster.run_local("heal")
        wait_for_rebuild_state(url, "listings", "ready", REGION)
        preview_url = f"{region_url}/listings/_count?generation=2"
        if not wait_until(lambda: send_request("GET", preview_url).status == 200, 15):
            return [f"the preview of a ready region got {send_request('GET', preview_url).body}"]
        count = require_status(send_request("POST", preview_url, {"query": {"term": {"price": 0}}}), 200)["count"]
        return [] if count == 1 else [f"the preview counts {count} corrected documents"]


run_reproduction(reproduce)
