"""A leader that reaches its followers keeps leading although the gateways cannot reach it, and their writes stop (FT-01, FT-03, FT-10).

Default: a firewall drops the connections that other nodes open to the leader. Control: the same for a follower.
With --wan: the leader, which also runs home's source relay, is cut from the other region only. Control: a follower is cut.
With --mtu: the leader's links to the other log nodes drop packets above 1,450 bytes. Control: those of a follower do.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import create_bulk_body, create_index, get_reason
from partition_support import ALL_ROLES, REGION_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

CUTS_WAN_ONLY = "--wan" in sys.argv
RECOVERY_TIMEOUT = 60 if CUTS_WAN_ONLY else 30


def move_leader_to_source_relay(cluster: PartitionedCluster) -> None:
    for _ in range(12):
        leader = cluster.wait_for_leader()
        if leader == cluster.find_source_relay("east"):
            return
        cluster.cut_links([leader], cluster.list_nodes("log"))
        time.sleep(2)
        cluster.heal_links()
        time.sleep(3)
        cluster.wait_for_green()
    raise RuntimeError("the node of home's source relay did not become the leader in 12 elections")


def reproduce() -> list[str]:
    with PartitionedCluster({**create_nodes("east", ALL_ROLES), **create_nodes("west", REGION_ROLES)}) as cluster:
        create_index(cluster.get_url("west-1"), "listings")
        if CUTS_WAN_ONLY:
            move_leader_to_source_relay(cluster)
        leader = cluster.wait_for_leader()
        faulty_node = next(node for node in cluster.list_nodes("log") if node != leader) if IS_CONTROL else leader
        if CUTS_WAN_ONLY:
            cluster.cut_links([faulty_node], cluster.list_nodes(region="west"))
        elif "--mtu" in sys.argv:
            cluster.cut_links([faulty_node], cluster.list_nodes("log"), max_packet_bytes=1450)
            send_request(
                "POST", f"{cluster.get_url('west-1')}/listings/_bulk?timeout=1s", create_bulk_body(range(20), 1000)
            )
        else:
            cluster.block_connections(cluster.list_nodes(), [faulty_node])

        def check_gateway(gateway: str) -> str | None:
            if wait_until(lambda: cluster.send_write(gateway).status == 201, RECOVERY_TIMEOUT):
                return None
            write = cluster.send_write(gateway, 2)
            read = send_request("GET", f"{cluster.get_url(gateway)}/listings/_count?max_lag=10s")
            return (
                f"no write through {gateway} was saved for {RECOVERY_TIMEOUT} s: {write.status} {get_reason(write)}; "
                f"a read with max_lag=10s got {read.status} {read.body.get('_replication')}"
            )

        with ThreadPoolExecutor(6) as executor:
            results = list(
                executor.map(check_gateway, [node for node in cluster.list_nodes("gateway") if node != faulty_node])
            )
        replication = send_request("GET", f"{cluster.get_url(leader)}/_replication").body
        print(f"faulty_node={faulty_node}, leader before={leader}, leader after={replication.get('leader')}")
        return [result for result in results if result]


enter_network_namespace()
run_reproduction(reproduce)
