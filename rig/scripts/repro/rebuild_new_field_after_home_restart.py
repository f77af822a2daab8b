"""RB-18, RB-19: a new field of a strict mapping is unwritable if home has restarted since a region was cut off.

The leader then does not know that the region's index nodes accept such a document.
The field is added once by a rebuild, and once in place. --control omits the restart.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import LOG_NODES, kill_nodes, start_nodes, wait_for_green
from rebuild_support import add_field, require_status

MAPPINGS = {"dynamic": "strict", "properties": {"title": {"type": "text"}}}


def check_write(url: str, index: str, in_place: bool) -> list[str]:
    if not add_field(url, index, "color", "keyword", in_place):
        raise RuntimeError(f"PUT /{index}/_mapping was not acknowledged")
    is_saved = wait_until(lambda: send_request("PUT", f"{url}/{index}/_doc/1", {"color": "red"}).status == 201, 15)
    return [] if is_saved else [f"a write to [{index}] with the acknowledged field was refused for 15 s"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        for index in ("rebuilt", "in-place"):
            require_status(send_request("PUT", f"{url}/{index}", {"mappings": MAPPINGS}), 200)
        cluster.run_local("cut", "us-west")
        if not IS_CONTROL:
            kill_nodes(cluster, LOG_NODES)
            start_nodes(cluster, LOG_NODES)
            wait_for_green(url)
        return check_write(url, "rebuilt", in_place=False) + check_write(url, "in-place", in_place=True)


run_reproduction(reproduce)
