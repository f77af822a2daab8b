"""RB-18, RB-19: a new field of a strict mapping is unwritable if home has restarted since a region was cut off.

The leader then does not know that the region's index nodes accept such a document. --control omits the restart.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import LOG_NODES, kill_nodes, start_nodes, wait_for_green
from rebuild_support import require_status


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = f"{cluster.get_url()}/listings"
        require_status(send_request("PUT", url, {"mappings": {"dynamic": "strict"}}), 200)
        cluster.run_local("cut", "us-west")
        if not IS_CONTROL:
            kill_nodes(cluster, LOG_NODES)
            start_nodes(cluster, LOG_NODES)
            wait_for_green(cluster.get_url())
        added = send_request("PUT", f"{url}/_mapping", {"properties": {"color": {"type": "keyword"}}})
        if not require_status(added, 200)["acknowledged"]:
            raise RuntimeError("PUT _mapping was not acknowledged")
        is_saved = wait_until(lambda: send_request("PUT", f"{url}/_doc/1", {"color": "red"}).status == 201, 15)
        return [] if is_saved else ["a write with the acknowledged field was refused for 15 s"]


run_reproduction(reproduce)
