"""One node indexes all documents of a rebuilt shard, while the nodes of its other copies only fetch files.

In a busy region, the spare cores of that one node bound the duration of the rebuild. Expected: at least two of the three nodes index
a part of the documents. With --control, the new layout has six shards, so that every node builds some.
"""

import os

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from history_support import create_index, list_nodes, load_documents, wait_for_green
from rebuild_support import get_rebuild_state
from region_support import send_checked

DOCUMENT_COUNT = 20_000


def reproduce() -> list[str]:
    port_options = ["--first-port", port] if (port := os.environ.get("TIDEMARK_FIRST_PORT")) else []
    with Cluster("--regions", 1, *port_options) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", 2, number_of_replicas=2)
        load_documents(url, "listings", DOCUMENT_COUNT)
        wait_for_green(url)
        send_checked("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": 6 if IS_CONTROL else 1}})
        if not wait_until(lambda: get_rebuild_state(url, "listings") == "active", 120):
            raise RuntimeError("the rebuild has not ended within 120 s")
        nodes = list_nodes(cluster, "us-east", "index")
        builders = [node for node in nodes if "has built" in cluster.read_log(node)]
        return [] if len(builders) > 1 else [f"of the nodes {nodes}, only {builders} indexed documents"]


run_reproduction(reproduce)
