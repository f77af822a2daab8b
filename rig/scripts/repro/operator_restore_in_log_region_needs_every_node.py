"""Bug 1492: after `restore --home` in a region that has two log nodes already, the loss of one restored log node stops writes.

In 2+2+1, home and the third region's log node are lost. With --control, no restored log node is killed.
"""

from consensus_support import WEST, try_write, wait_for_write
from harness import IS_CONTROL, run_reproduction
from library_support import require_condition
from operator_recovery_support import NEW_LOG_NODES, recover_in_us_west, restore_in_us_west
from operator_restore_support import create_cluster
from operator_support import LOG_NODES, create_backup, create_index, get_nodes, kill_nodes, log_step, refresh_region


def reproduce() -> list[str]:
    with create_cluster(3, "--log-regions", 3) as cluster:
        url = cluster.get_url(WEST)
        create_index(cluster.get_url(), "listings")
        backup_directory = create_backup(cluster)
        require_condition(wait_for_write([url], 60), "a write is saved after the backup")
        refresh_region(url)
        kill_nodes(cluster, [*LOG_NODES, "eu-1"])
        restore_in_us_west(cluster, backup_directory)
        recover_in_us_west(cluster, backup_directory)
        require_condition(wait_for_write([url], 60), "the restored home saves a write")
        log_step({name: (node["available"], node["spare_log_node"]) for name, node in get_nodes(url).items()})
        if not IS_CONTROL:
            kill_nodes(cluster, NEW_LOG_NODES[:1])
        return [] if wait_for_write([url], 25) else [f"after 25 s, a write gets {try_write(url, 8)[:2]}"]


run_reproduction(reproduce)
