"""OP-03, OP-04, OP-06: a leaf relay that survives the loss of home's machines keeps the restored region at 503.

The leaf relay holds writes from after the backup. The empty replicas replay them from it, fail with a history conflict,
and repeat that. No mismatch is reported, so `reseed` gets 409. With --control, nothing is written after the backup.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_replication,
    kill_nodes,
    refresh_region,
    restore_node,
    run_membership_command,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)

LEAF_RELAY = "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        cluster.run_local("add", LEAF_RELAY, "--region", "us-east", "--roles", "relay")
        run_membership_command(cluster, "add", LEAF_RELAY)
        refresh_region(url)
        wait_for_green(url)
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            write_bulk(url, "listings", {"later": {"price": 1}})
        time.sleep(2)

        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        write_bulk(url, "listings", {"restored": {"price": 2}})

        def is_readable() -> bool:
            return send_request("GET", f"{url}/listings/_doc/restored").status == 200

        if wait_until(is_readable, 30):
            return []
        reseed = run_reseed(url, check=False, timeout=90)
        if wait_until(is_readable, 20):
            return []
        status = send_request("GET", f"{url}/listings/_count").status
        region = get_replication(url)["regions"].get("us-east")
        return [f"50 s after the restore, a read gets {status}; reseed exited with {reseed.returncode}; {region}"]


run_reproduction(reproduce)
