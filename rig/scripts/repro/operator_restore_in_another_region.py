"""Bugs 541, 701 and 702, and docs/backup.md#restore-in-another-region: a cut-off home is restored in another region, and then returns.

Expected: the region re-seeds from log nodes that its own history lacks, the old log nodes are fenced, and their export recovers
every write that the new home has not replaced. With --control the old home is destroyed, and returns empty. With --crash its
log nodes are killed during the cut, and return with stores that lack the unflushed writes.
"""

import shutil
import sys

from harness import IS_CONTROL, Cluster, run_cli, run_reproduction, wait_until
from homelog_support import get_data_directory
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    describe_result,
    kill_nodes,
    log_step,
    read_sources,
    refresh_region,
    restore_node,
    run_load,
    run_parallel,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)

NEW_LOG_NODES = ["us-west-4", "us-west-5", "us-west-6"]
IS_CRASH = "--crash" in sys.argv


def write_prices(url: str, **prices_by_id: int | None) -> None:
    write_bulk(url, "listings", {name: price and {"price": price} for name, price in prices_by_id.items()})


def compare_prices(url: str, **expected: int) -> list[str]:
    refresh_region(url)
    actual = {name: source["price"] for name, source in read_sources(url, "listings").items()}
    return [] if actual == expected else [f"{url} has {actual}, expected {expected}"]


def recover_fenced_writes(cluster: Cluster, url: str, old_leader: str) -> list[str]:
    if not wait_until(lambda: all("is fenced" in cluster.read_log(node) for node in LOG_NODES), 30):
        return ["an old log node is not fenced 30 s after the heal"]
    log_step("the old log nodes are fenced")
    cluster.run_local("stop", old_leader)
    file, directory = cluster.directory / "fenced.ndjson", get_data_directory(cluster, old_leader)
    result = run_cli("export", "--url", url, "--index", "listings", "--data-dir", directory, "--to", file)
    log_step(describe_result(result))
    start_nodes(cluster, [old_leader])
    return [] if " 1 rejected" in run_load(url, "listings", file).stdout else ["expected 1 rejected row"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "30ms") as cluster:
        old_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings")
        write_prices(old_url, kept=1, changed=1, sold=1, sold_late=1, rewritten=1)
        backup_directory = create_backup(cluster)
        write_prices(old_url, changed=2, sold=None)
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        old_leader = wait_for_leader(old_url)
        if IS_CONTROL:
            kill_nodes(cluster, LOG_NODES)
        else:
            write_prices(old_url, changed=3, added_late=3, rewritten=3, sold_late=None)
            if IS_CRASH:
                kill_nodes(cluster, LOG_NODES)

        # `local add` also starts the node.
        run_parallel(lambda node: cluster.run_local("add", node, "--region=us-west", "--roles=log"), NEW_LOG_NODES)
        kill_nodes(cluster, NEW_LOG_NODES)
        run_parallel(lambda node: shutil.rmtree(get_data_directory(cluster, node)), NEW_LOG_NODES)
        log_step("restoring")
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--home=us-west"), NEW_LOG_NODES)
        start_nodes(cluster, NEW_LOG_NODES)
        result = run_cli("recover", "--url", url, "--backup", backup_directory, "--to", cluster.directory)
        log_step(describe_result(result))
        write_prices(url, rewritten=4)
        expected = dict(kept=1, changed=2, sold_late=1, rewritten=4)
        violations = compare_prices(url, **expected)

        cluster.run_local("heal")
        log_step("healed")
        if IS_CONTROL:
            start_nodes(cluster, LOG_NODES, "--wipe")
        else:
            if IS_CRASH:
                start_nodes(cluster, LOG_NODES)
            violations += recover_fenced_writes(cluster, url, old_leader)
            expected = dict(kept=1, changed=3, added_late=3, rewritten=4)
        for region_url in url, old_url:
            wait_for_green(region_url, 60)
            violations += compare_prices(region_url, **expected)
        return violations


run_reproduction(reproduce)
