"""OP-03: a second restore of a backup elects no leader if a log node was replaced after the re-seed of the first.

With --control, no node is replaced.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    read_sources,
    refresh_region,
    restore_home,
    restore_node,
    run_membership_command,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_mismatch,
    write_bulk,
)

OLD_NODE, NEW_NODE = "us-east-1", "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"lost": {"price": 1}})
        refresh_region(url)
        restore_home(cluster, backup_directory, "--skip-exports")
        wait_for_mismatch(url, "us-east")
        run_reseed(url)
        if not IS_CONTROL:
            cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log,relay,index")
            run_membership_command(cluster, "replace", OLD_NODE, NEW_NODE)

        kill_nodes(cluster, LOG_NODES + ([] if IS_CONTROL else [NEW_NODE]))
        shutil.rmtree(cluster.directory / "data" / OLD_NODE)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        document_url = f"{url}/listings/_doc/restored"
        if not wait_until(lambda: send_request("PUT", f"{document_url}?timeout=5s", {}).status in (200, 201), 45, 1):
            return ["home accepts no write 45 s after all three restored log nodes have started"]
        if not wait_for_mismatch(url, "us-east", 30) or run_reseed(url, check=False, timeout=90).returncode != 0:
            return ["the region cannot be re-seeded"]
        ids = list(read_sources(url, "listings"))
        return [] if ids == ["restored"] else [f"after the re-seed, the region has the ids {ids}"]


run_reproduction(reproduce)
