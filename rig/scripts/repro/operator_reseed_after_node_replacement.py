"""OP-03, OP-06: a region cannot report its mismatch to a restored leader that it has seen replaced.

The backup's three log nodes are restored, and the one that was replaced after the backup leads. The export, the re-seed
and the load must then succeed. With --control, no node is replaced.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    read_sources,
    refresh_region,
    restore_node,
    run_export,
    run_load,
    run_membership_command,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)

OLD_NODE, NEW_NODE = "us-east-1", "us-east-4"
MAX_ELECTION_COUNT = 12


def elect_old_node(cluster: Cluster) -> None:
    for _ in range(MAX_ELECTION_COUNT):
        leader = wait_for_leader(cluster.get_url(), 60)
        if leader == OLD_NODE:
            return
        cluster.run_local("stop", leader)
        start_nodes(cluster, [leader])
    raise RuntimeError(f"{OLD_NODE} won none of {MAX_ELECTION_COUNT} elections")


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(url, "listings")
        write_bulk(url, "listings", {"earlier": {"price": 1}})
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log,relay,index")
            run_membership_command(cluster, "replace", OLD_NODE, NEW_NODE)
        write_bulk(url, "listings", {"later": {"price": 2}})
        refresh_region(region_url)

        kill_nodes(cluster, LOG_NODES + ([] if IS_CONTROL else [NEW_NODE]))
        shutil.rmtree(cluster.directory / "data" / OLD_NODE)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        elect_old_node(cluster)
        if not wait_for_mismatch(url, "us-west", 30):
            return [f"us-west reports no mismatch to the leader {OLD_NODE}"]
        export_file = cluster.directory / "listings.ndjson"
        run_export(region_url, backup_directory, "listings", export_file)
        if run_reseed(url, check=False, timeout=120).returncode != 0:
            return ["the re-seed failed"]
        run_load(url, "listings", export_file)
        refresh_region(region_url)
        ids = sorted(read_sources(region_url, "listings"))
        return [] if ids == ["earlier", "later"] else [f"after the load, us-west has the ids {ids}"]


run_reproduction(reproduce)
