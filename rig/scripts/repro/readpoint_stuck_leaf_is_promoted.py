"""A leaf relay that receives no records counts as available, and takes the vote of a healthy relay that is drained.

A firewall drops the connections that the leaf opens to the voters. Expected: the drained relay keeps its vote until the leaf
works. With --control there is no firewall.
"""

import time

from harness import IS_CONTROL, run_reproduction, wait_until
from history_support import create_index, load_documents
from operator_support import get_nodes, require_success
from partition_support import HOME_REGION, PartitionedCluster, create_nodes, enter_network_namespace

VOTERS = create_nodes(HOME_REGION, "relay", prefix="relay")
LEAF = f"{HOME_REGION}-relay4"


def reproduce() -> list[str]:
    with PartitionedCluster({**create_nodes(HOME_REGION, "log, index, gateway"), **VOTERS, LEAF: "relay"}) as cluster:
        url = cluster.get_url(f"{HOME_REGION}-1")
        create_index(url, "listings")
        if not IS_CONTROL:
            cluster.block_connections([LEAF], VOTERS)
        for _ in range(10):
            load_documents(url, "listings", 10)
            time.sleep(1)
        require_success("POST", f"{url}/_cluster/nodes/{HOME_REGION}-relay1/_drain")

        def is_leaf_voting() -> bool:
            return get_nodes(url)[LEAF]["voting_relay"]

        if not IS_CONTROL and wait_until(is_leaf_voting, 10):
            return [f"{LEAF} has become a voter, although it has received no record for seconds"]
        cluster.heal_links()
        return [] if wait_until(is_leaf_voting, 40) else [f"{LEAF} works, but has not become a voter"]


enter_network_namespace()
run_reproduction(reproduce)
