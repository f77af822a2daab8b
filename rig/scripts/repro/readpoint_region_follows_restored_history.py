"""OP-04, BR-04: two relays follow a restored home while the only relay that knows the region's last writes is down.

us-west-2 stops before the backup, us-west-3 loses its disk, and us-west-1 is down when home is restored. Expected: a deleted
document does not reappear without a re-seed, and the region answers once us-west-1 returns. With --control, us-west-3 keeps its disk.
With --rollback, all log nodes reboot on old disks instead of being restored.
With --two-regions, see rollback_support.py.
"""

import shutil
import sys
from contextlib import ExitStack

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    restore_home,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)
from rollback_support import REGION_COUNT, THIRD_REGION_NODES, start_rebooted_nodes


def copy_home_disks(cluster: Cluster, source: str, target: str) -> None:
    """Stops the log nodes as a reboot does, and copies their data between two subdirectories of the cluster."""
    kill_nodes(cluster, LOG_NODES)
    for node in LOG_NODES:
        shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
        shutil.rmtree(cluster.directory / target / node, ignore_errors=True)
        shutil.copytree(cluster.directory / source / node, cluster.directory / target / node)


def reproduce() -> list[str]:
    region_count = REGION_COUNT if "--rollback" in sys.argv else 2
    with Cluster("--regions", region_count, "--replicas", 2) as cluster, ExitStack() as stack:
        url, region_url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_index(url, "listings")
        write_bulk(url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        wait_for_green(region_url)
        kill_nodes(cluster, ["us-west-2"])
        if "--rollback" in sys.argv:
            kill_nodes(cluster, THIRD_REGION_NODES)
            copy_home_disks(cluster, "data", "snapshot")
            start_nodes(cluster, LOG_NODES)
            wait_for_leader(url)
        else:
            backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"sold": None})
        refresh_region(region_url)

        def get_status() -> int:
            return send_request("GET", f"{region_url}/listings/_doc/sold").status

        kill_nodes(cluster, ["us-west-1", "us-west-3"])
        if "--rollback" in sys.argv:
            copy_home_disks(cluster, "snapshot", "data")
            start_nodes(cluster, THIRD_REGION_NODES)
            start_rebooted_nodes(cluster, stack, LOG_NODES)
            wait_for_leader(url)
        else:
            restore_home(cluster, backup_directory)
        start_nodes(cluster, ["us-west-3"], *([] if IS_CONTROL else ["--wipe"]))
        start_nodes(cluster, ["us-west-2"])
        if wait_until(lambda: get_status() == 200, 45):
            return ["the deleted document is found again, without a re-seed"]
        start_nodes(cluster, ["us-west-1"])
        if not wait_until(lambda: get_status() == 404, 30):
            return [f"with all three nodes up, a get of the deleted document has status {get_status()}, expected 404"]
        return []


run_reproduction(reproduce)
