"""FT-20: once every index of a region has failed on full disks, deleting one of them frees no space.

Needs root, for a tmpfs with few inodes as each index directory. Expected: the deleted index's files go, and the other index
becomes current. --control does not fill the disks.
"""

import contextlib
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from region_support import (
    create_index,
    exhaust_inodes,
    list_nodes,
    list_replicas,
    mount_volume,
    require_condition,
    wait_for_green,
    write_documents,
)

REGION = "us-east"
RECOVERY_TIMEOUT = 75


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster, contextlib.ExitStack() as cleanup:
        url, nodes = cluster.get_url(), list_nodes(cluster, "index", REGION)
        mount_points = [cleanup.enter_context(mount_volume(cluster, node, "index")) for node in nodes]
        require_condition(wait_for_green(url), "the region is green")
        for index in ("listings", "archive"):
            create_index(url, index, replica_count=2)
        write_documents(url, "archive", range(10_000))
        time.sleep(15)
        for number in range(50):
            # A failed replica frees its scratch files, which would let it reopen.
            for mount_point in [] if IS_CONTROL else mount_points:
                exhaust_inodes(mount_point)
            for index in ("listings", "archive"):
                write_documents(url, index, [number])
            time.sleep(0.5)
        send_request("DELETE", f"{url}/archive?timeout=5s")
        seq_no = write_documents(url, "listings", [0])

        def get_progress() -> tuple[int, int]:
            status = send_request("GET", f"{url}/listings/_count?min_watermark={seq_no}").status
            return len(list_replicas(cluster, REGION)), status

        if wait_until(lambda: get_progress() == (1, 200), RECOVERY_TIMEOUT):
            return []
        return [f"{RECOVERY_TIMEOUT} s after the deletion, the shard count and a read's status are {get_progress()}"]


run_reproduction(reproduce)
