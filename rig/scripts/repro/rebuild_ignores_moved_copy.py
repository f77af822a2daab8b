"""RB-14: a local rebuild reads from home, although a moved only copy still serves in the region.

The node with the only copy is drained, and the node to which home moves that copy is killed at once.
Expected: the rebuild reads the old copy, and so sends no documents over the WAN. --control omits the drain.
"""

import os
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from history_support import list_replica_nodes, send_signal
from operator_support import (
    create_index,
    get_nodes,
    get_replication,
    refresh_region,
    require_success,
    run_membership_command,
    write_bulk,
)
from rebuild_support import wait_for_rebuild_state

MAX_BULK_BYTES = 100_000


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        cluster.run_local("add", "us-west-4", "--region", "us-west", "--roles", "relay,index")
        run_membership_command(cluster, "add", "us-west-4")
        create_index(url, "listings", {"number_of_shards": 1, "number_of_replicas": 0})
        write_bulk(url, "listings", {str(i): {"title": os.urandom(400).hex(" ", 2)} for i in range(5000)})
        refresh_region(cluster.get_url("us-west"))
        [old_node] = list_replica_nodes(cluster, "us-west")

        def list_new_nodes() -> list[str]:
            return [
                name
                for name, node in get_nodes(url).items()
                if name.startswith("us-west") and name != old_node and node["replica_count"]
            ]

        if not IS_CONTROL:
            require_success("POST", f"{url}/_cluster/nodes/{old_node}/_drain")
            [new_node] = wait_until(list_new_nodes, 30, 0.005)
            send_signal(cluster, new_node, signal.SIGKILL)
            time.sleep(3)
        body = {"source": "local", "settings": {"number_of_replicas": 2}}
        require_success("POST", f"{url}/listings/_rebuild", body)
        wait_for_rebuild_state(url, "listings", "active", "us-west")
        bulk_bytes = get_replication(url)["regions"]["us-west"]["wan_bytes"]["bulk"]
        return [f"the local rebuild received {bulk_bytes} bytes from home"] if bulk_bytes > MAX_BULK_BYTES else []


run_reproduction(reproduce)
