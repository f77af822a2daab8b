"""Bug 1562: a dedicated gateway of release 0.4.0 shows a deleted document again during the write hold.

Every node is upgraded, except the gateway us-east-5. It and the upgraded gateway us-east-4 show a delete, and survive a
restore on empty machines. Expected: neither shows the document during the hold. With --control, us-east-5 is upgraded too.
With --no-witness, neither gateway is upgraded.
It needs TIDEMARK_PREVIOUS_HOME (0.4.0).
"""

import sys

from harness import CLI, IS_CONTROL, run_reproduction, send_request, wait_until
from operator_recovery_support import restore_on_empty_machines
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    run_membership_command,
    run_parallel,
    wait_for_mismatch,
    write_bulk,
)
from storage_support import build_up_options
from upgrade_mixed_support import MixedCluster

GATEWAYS = ["us-east-4", "us-east-5"]
UPGRADED_GATEWAYS = GATEWAYS if IS_CONTROL else [] if "--no-witness" in sys.argv else GATEWAYS[:1]


def reproduce() -> list[str]:
    with MixedCluster(*build_up_options("--regions", 1)) as cluster:
        for node in GATEWAYS:
            cluster.run_local("add", node, "--region", "us-east", "--roles", "gateway")
            run_membership_command(cluster, "add", node)
        upgraded_nodes = LOG_NODES + UPGRADED_GATEWAYS
        run_parallel(lambda node: cluster.upgrade_node(node, awaits_green=False), upgraded_nodes)
        cluster.require_green(GATEWAYS[0])
        home_url = cluster.get_url()
        create_index(home_url, "listings")
        write_bulk(home_url, "listings", {"sold": {"price": 1}})
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"sold": None})
        gateway_urls = [cluster.get_node_url(node) for node in GATEWAYS]

        def read_statuses() -> list[int]:
            return [send_request("GET", f"{url}/listings/_doc/sold").status for url in gateway_urls]

        run_parallel(refresh_region, gateway_urls)
        if read_statuses() != [404, 404]:
            raise RuntimeError(f"expected 404 from {GATEWAYS}, got {read_statuses()}")
        cluster.cli = CLI
        kill_nodes(cluster, LOG_NODES)
        restore_on_empty_machines(cluster, backup_directory)
        if UPGRADED_GATEWAYS and not wait_for_mismatch(home_url, "us-east", 60):
            raise RuntimeError("home has no report of a mismatch after 60 s")
        is_visible = wait_until(lambda: 200 in read_statuses(), 30)
        log_step(f"{GATEWAYS} answer {read_statuses()}")
        return ["a gateway shows the deleted document again during the hold"] if is_visible else []


run_reproduction(reproduce)
