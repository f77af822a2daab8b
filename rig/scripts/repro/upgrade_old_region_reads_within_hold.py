"""Bug 1562: an emptied region whose relays and gateways run release 0.4.0 shows a deleted document during the write hold.

Only home's nodes are upgraded. us-west has served the delete, and loses its disks together with home.
Expected: it does not show the document during the hold. With --control, us-west restarts with the current release.
It needs TIDEMARK_PREVIOUS_HOME (0.4.0).
"""

from harness import CLI, IS_CONTROL, run_reproduction, send_request, wait_until
from operator_recovery_support import restore_on_empty_machines
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    run_parallel,
    write_bulk,
)
from storage_support import build_up_options
from upgrade_mixed_support import MixedCluster


def reproduce() -> list[str]:
    with MixedCluster(*build_up_options("--regions", 2)) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings", {"number_of_shards": 1})
        write_bulk(home_url, "listings", {"sold": {"price": 1}})
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"sold": None})
        refresh_region(url)
        west_nodes = cluster.list_nodes("us-west")
        cluster.cli = CLI
        kill_nodes(cluster, LOG_NODES + west_nodes)
        run_parallel(cluster.delete_data, west_nodes)
        restore_on_empty_machines(cluster, backup_directory)
        run_parallel(lambda node: cluster.start_node(node, upgraded=IS_CONTROL), west_nodes)
        is_visible = wait_until(lambda: send_request("GET", f"{url}/listings/_doc/sold").status == 200, 45)
        return ["us-west shows the deleted document again during the hold"] if is_visible else []


run_reproduction(reproduce)
