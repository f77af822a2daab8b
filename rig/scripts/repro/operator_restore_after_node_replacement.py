"""OP-03: a restored home never elects a leader if a log node was replaced after the backup.

The backup is restored onto its own three log nodes, as `restore` requires. On the two that kept their relay and index
directories, those roles put the topology of the lost history back, so the log role cannot dial the third node.
With --control, the backup is taken after the replacement.
"""

import shutil

from harness import IS_CONTROL, Cluster, Response, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    restore_node,
    run_membership_command,
    run_parallel,
    start_nodes,
    write_bulk,
)

OLD_NODE, NEW_NODE = "us-east-1", "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        if not IS_CONTROL:
            backup_directory = create_backup(cluster)
        cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log,relay,index")
        run_membership_command(cluster, "replace", OLD_NODE, NEW_NODE)
        kill_nodes(cluster, [OLD_NODE])
        if IS_CONTROL:
            backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"later": {"price": 1}})
        refresh_region(url)

        kill_nodes(cluster, [NEW_NODE, *LOG_NODES[1:]])
        restored_nodes = [NEW_NODE if IS_CONTROL else OLD_NODE, *LOG_NODES[1:]]
        shutil.rmtree(cluster.directory / "data" / restored_nodes[0])
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), restored_nodes)
        start_nodes(cluster, restored_nodes)
        log_step(f"restored and started {restored_nodes}")

        def write_document() -> Response:
            return send_request("PUT", f"{url}/listings/_doc/restored?timeout=5s", {"price": 2})

        if wait_until(lambda: write_document().status in (200, 201), 60, 1):
            log_step("home accepts writes")
            return []
        warnings = [line for line in cluster.read_log("us-east-2").splitlines() if "LogRecovery" in line]
        return [
            f"60 s after all three restored log nodes have started, a write gets {write_document().status}; us-east-2 logs {warnings[-1:]}"
        ]


run_reproduction(reproduce)
