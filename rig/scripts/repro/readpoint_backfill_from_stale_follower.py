"""FT-21: a backfill never ends if the only follower that the relays reach has a stale store, although they reach the leader.

There are no writes. One follower restarts with its Raft port blocked, so its channel is current and its store is not. The
relays are cut from the other follower, and the only copy of a shard is wiped. With --control, the Raft port stays open.
"""

import shutil
import time

from harness import IS_CONTROL, run_cli, run_reproduction, send_request, wait_until
from history_support import create_index, get_reason, load_documents, wait_for_watermark
from partition_support import HOME_REGION, RAFT_PORT, PartitionedCluster, create_nodes, enter_network_namespace

LOG_NODES = create_nodes(HOME_REGION, "log", prefix="log")
RELAYS = create_nodes(HOME_REGION, "relay, gateway")
INDEX_NODE = f"{HOME_REGION}-index"


def reproduce() -> list[str]:
    with PartitionedCluster({**LOG_NODES, **RELAYS, INDEX_NODE: "index"}) as cluster:
        url = cluster.get_url(f"{HOME_REGION}-1")
        create_index(url, "listings", number_of_replicas=0)
        load_documents(url, "listings", 100)
        # A replica of a later generation cannot be replayed from the relays' logs.
        run_cli("rebuild", "--url", url, "--index", "listings", "--shards", 2)
        wait_for_watermark(url, "listings", load_documents(url, "listings", 1))
        leader = cluster.wait_for_leader()
        stale_follower, other_follower = (node for node in LOG_NODES if node != leader)
        cluster.kill_node(INDEX_NODE)
        cluster.kill_node(stale_follower)
        shutil.rmtree(cluster.directory / "data" / INDEX_NODE)
        cluster.cut_links(RELAYS, [other_follower])
        if not IS_CONTROL:
            cluster.cut_links([stale_follower], LOG_NODES, port=RAFT_PORT)
        cluster.start_node(stale_follower)
        time.sleep(10)
        cluster.start_node(INDEX_NODE)
        if wait_until(lambda: send_request("GET", f"{url}/listings/_count").status == 200, 45):
            return []
        return [f"the shard is not restored after 45 s: {get_reason(send_request('GET', f'{url}/listings/_count'))}"]


enter_network_namespace()
run_reproduction(reproduce)
