"""OP-03: an index node with a lost history keeps its region at 503 after it has been stopped and drained.

Home's three machines are restored empty, and only us-east-4 has served later writes. The operator stops and drains it.
Expected: the region follows home. With --control, nothing is written after the backup.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_health,
    get_nodes,
    is_green_but_for_hold,
    kill_nodes,
    refresh_region,
    require_success,
    restore_node,
    resume_writes,
    run_membership_command,
    run_parallel,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)

INDEX_NODE = "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {"earlier": {"price": 1}})
        cluster.run_local("add", INDEX_NODE, "--region", "us-east", "--roles", "index")
        run_membership_command(cluster, "add", INDEX_NODE)
        refresh_region(url)
        wait_for_green(url)
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            write_bulk(url, "listings", {"later": {"price": 1}})
        time.sleep(3)

        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        if not IS_CONTROL and not wait_for_mismatch(url, "us-east", 30):
            raise RuntimeError("the region reports no history mismatch")
        kill_nodes(cluster, [INDEX_NODE])
        require_success("POST", f"{url}/_cluster/nodes/{INDEX_NODE}/_drain")

        def get_progress() -> tuple[int, str | None]:
            status = send_request("GET", f"{url}/listings/_doc/earlier?max_lag=5s").status
            return status, get_nodes(url).get(INDEX_NODE, {}).get("state")

        deadline = time.monotonic() + 40
        if not wait_until(lambda: get_progress()[1] == "drained" and is_green_but_for_hold(url), 40):
            return [f"40 s after the drain of {INDEX_NODE}, the progress is {get_progress()}: {get_health(url)}"]
        # No read is fresh during the restore's write hold.
        resume_writes(url)
        if wait_until(lambda: get_progress() == (200, "drained"), deadline - time.monotonic()):
            return []
        return [f"40 s after the drain of {INDEX_NODE}, the status of a read and the node's state are {get_progress()}"]


run_reproduction(reproduce)
