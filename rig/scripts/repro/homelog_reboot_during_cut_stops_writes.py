"""Bug 948, FT-16: a home that loses power while the only other region is cut off takes no writes.

Home has never moved. Expected: a write is saved within 45 s of the restart, while the link stays cut.
With --control, the processes are killed without a reboot.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from homelog_support import is_saved, require_condition, wait_for_saved_write
from library_support import delete_ack_marker
from operator_support import LOG_NODES, create_index, kill_nodes, start_nodes


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        cluster.run_local("cut", "us-west")
        require_condition(is_saved(wait_for_saved_write([url], 30)), "home saves no write before the fault")
        kill_nodes(cluster, LOG_NODES)
        for node in [] if IS_CONTROL else LOG_NODES:
            delete_ack_marker(cluster, node)
        start_nodes(cluster, LOG_NODES)
        if is_saved(wait_for_saved_write([url], 45)):
            return []
        return ["home saved no write for 45 s after its restart, while us-west was cut off"]


run_reproduction(reproduce)
