"""OP-03, OP-04: two relays that follow a restored home publish a tick of the lost history.

Two relays are partitioned from all other nodes, so only the third and the index node receive a delete, and no read shows it. Home is
restored to the state before it, the third relay is cut off, and the two return. Expected: the region follows home without a re-seed,
and no watermark names a lost position. The two relays take the lost tick from the index node's report. With --proposal, they take it
from the third relay, which returns while the index node is still cut off from them. With --control, there is no delete.
"""

import shutil
import signal
import sys
import time

from harness import IS_CONTROL, run_cli, run_reproduction, send_request, wait_until
from operator_support import create_index, log_step, refresh_region, require_success, restore_node, write_bulk
from partition_support import ALL_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

HOME_NODES = create_nodes("east", ALL_ROLES)
LEADING_RELAY, LAGGING_RELAYS, INDEX_NODE, GATEWAY = "west-1", ["west-2", "west-3"], "west-4", "west-5"
HAS_PROPOSAL = "--proposal" in sys.argv
SKIPPED_POSITION_COUNT = 10**12


def get_watermark(url: str) -> int:
    """Returns the watermark of a get, or 0 if the get fails."""
    return int(send_request("GET", f"{url}/listings/_doc/sold").headers.get("x-tidemark-watermark", 0))


def replace_cuts(cluster: PartitionedCluster, unreachable_nodes: list[str]) -> None:
    """Cuts LAGGING_RELAYS off from unreachable_nodes, and LEADING_RELAY, which is paused meanwhile, from home."""
    cluster.processes[LEADING_RELAY].send_signal(signal.SIGSTOP)
    cluster.heal_links()
    cluster.cut_links(LAGGING_RELAYS, unreachable_nodes)
    cluster.cut_links([LEADING_RELAY], HOME_NODES)
    cluster.processes[LEADING_RELAY].send_signal(signal.SIGCONT)


def reproduce() -> list[str]:
    roles_by_node = HOME_NODES | create_nodes("west", "relay") | {INDEX_NODE: "index", GATEWAY: "gateway"}
    with PartitionedCluster(roles_by_node) as cluster:
        url, region_url = cluster.get_url("east-1"), cluster.get_url(GATEWAY)
        backup_directory = cluster.directory / "backup"
        create_index(url, "listings")
        write_bulk(url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        cluster.cut_links(LAGGING_RELAYS, [*HOME_NODES, LEADING_RELAY, INDEX_NODE])
        run_cli("backup", "--url", url, "--to", backup_directory)
        if not IS_CONTROL:
            if HAS_PROPOSAL:
                require_success("PUT", f"{url}/listings/_alias/offers")
            write_bulk(url, "listings", {"sold": None})
        time.sleep(2)
        for node in HOME_NODES:
            cluster.kill_node(node)
        for node in HOME_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
            restore_node(cluster, backup_directory, node, "--skip-exports")

        replace_cuts(cluster, [LEADING_RELAY, *[INDEX_NODE] * HAS_PROPOSAL])
        time.sleep(5)
        shared_watermark = get_watermark(region_url)
        for node in HOME_NODES:
            cluster.start_node(node)
        cluster.wait_for_leader(120)
        write_bulk(url, "listings", {"new": {"price": 2}})
        if HAS_PROPOSAL:
            time.sleep(8)
            replace_cuts(cluster, [INDEX_NODE])
            time.sleep(8)
            replace_cuts(cluster, [])
        watermarks = set()

        def has_new_document() -> bool:
            watermarks.add(get_watermark(region_url))
            return send_request("GET", f"{region_url}/listings/_doc/new").status == 200

        violations = []
        if not wait_until(has_new_document, 40):
            response = send_request("GET", f"{region_url}/listings/_doc/sold")
            violations.append(f"west lacks a saved write after 40 s; a get returns {response.status} {response.body}")
        log_step(f"watermarks: {shared_watermark} before the restore, then {sorted(watermarks)}")
        return violations + [
            f"the watermark {watermark} is a lost position"
            for watermark in watermarks
            if shared_watermark < watermark < SKIPPED_POSITION_COUNT
        ]


enter_network_namespace()
run_reproduction(reproduce)
