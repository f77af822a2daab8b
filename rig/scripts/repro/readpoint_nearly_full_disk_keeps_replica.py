"""Bug 77: a replica that has too little space to flush stays on its node for good, if over 8 MB are free.

The only copy of a shard of 150 MB is on a tmpfs with 11 MB free, while other nodes have space. Expected: after
placement.replace_after, it moves and answers. --control does not fill the tmpfs. It needs root.
"""

import shutil
import time

from consensus_support import set_replace_after
from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import create_bulk_body, create_index, list_replica_nodes, require_status, wait_for_green
from region_support import mount_volume

FREE_BYTES = 11 << 20

# Flushes, merges and commits must end first, because they change the free space.
SETTLE_SECONDS = 30


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--index-nodes", 3) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", number_of_replicas=0)
        wait_for_green(url)
        [node] = list_replica_nodes(cluster, "us-east")
        with mount_volume(cluster, node, "index", size_mb=600) as mount_point:
            wait_for_green(url)
            for first_id in range(0, 2000, 50):
                body = create_bulk_body(range(first_id, first_id + 50), 100_000)
                require_status(send_request("POST", f"{url}/listings/_bulk?refresh=true", body), 200)
            if list_replica_nodes(cluster, "us-east") != [node]:
                raise RuntimeError(f"the replica has left {node} before its disk was full")
            time.sleep(SETTLE_SECONDS)
            set_replace_after(url, "5s")
            require_status(send_request("PUT", f"{url}/listings/_doc/last", {"price": 1}), 201)

            def fill_and_check_move() -> bool:
                """The end of a merge frees space, so each poll fills it again."""
                with (mount_point / "filler").open("ab", buffering=0) as filler:
                    while shutil.disk_usage(mount_point).free > FREE_BYTES:
                        filler.write(bytes(1 << 18))
                return list_replica_nodes(cluster, "us-east") != [node]

            has_moved = IS_CONTROL or wait_until(fill_and_check_move, 60)
            print(f"{shutil.disk_usage(mount_point).free} bytes are free")
            if not has_moved:
                return [f"the replica is still only on {node}"]
            is_visible = wait_until(lambda: send_request("GET", f"{url}/listings/_doc/last").status == 200, 120)
            return [] if is_visible else ["the last write is not visible after 120 s"]


run_reproduction(reproduce)
