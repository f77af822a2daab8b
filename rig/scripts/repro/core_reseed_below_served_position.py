"""OP-06: a re-seed leaves a region at 503 if only an index node has served the positions after a jump to the wall clock.

Home's three machines are lost and restored; the index node us-east-4 survives. The re-seed adds 1e12 to the highest
position of the relays, which is below the 1.8e15 that us-east-4 has served since an ordinary restart of the log nodes.
So it supersedes nothing. With --control, no restart follows the backup.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, Response, run_reproduction, send_request, wait_until
from jump_support import restart_home_under_writes
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_health,
    is_green_but_for_hold,
    is_refused_by_hold,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    restore_node,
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
        wait_for_green(url)
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            restart_home_under_writes(cluster)
        write_bulk(url, "listings", {"later": {"price": 1}})
        refresh_region(url)
        time.sleep(2)

        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        if not wait_for_mismatch(url, "us-east", 30):
            raise RuntimeError("the region reports no history mismatch")

        def read_document() -> Response:
            return send_request("GET", f"{url}/listings/_doc/earlier?max_lag=5s")

        violations = []
        for number in (1, 2):
            response = send_request("POST", f"{url}/_reseed?before_load=true")
            log_step(f"re-seed {number}: {response.status} {response.body}")
            deadline = time.monotonic() + 25
            if wait_until(lambda: is_green_but_for_hold(url), 25):
                if not is_refused_by_hold(held_read := send_request("GET", f"{url}/listings/_doc/earlier")):
                    violations.append(f"during the hold, a read gets {held_read.status}: {held_read.body}")
                if not require_success("POST", f"{url}/_write_hold/_release").body["released"]:
                    raise RuntimeError("home had no write hold")
                if wait_until(lambda: read_document().status == 200, deadline - time.monotonic()):
                    break
            violations.append(
                f"25 s after re-seed {number} (status {response.status}), a read gets {read_document().status};"
                f" problems: {get_health(url).get('problems')}"
            )
        return violations


run_reproduction(reproduce)
