"""Bug 77: a replica that has too little space to flush stays on its node for good, if over 8 MB are free.

The only copy of a shard of 150 MB is on a tmpfs with 11 MB free, while other nodes have space. Expected: after
placement.replace_after, it moves and shows a later write. --control does not fill the tmpfs. It needs root.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import create_bulk_body, create_index, list_replica_nodes, require_status, wait_for_green
from region_support import mount_volume

FREE_BYTES = 11 << 20


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--index-nodes", 3, "--set", "placement.replace_after=5s") as cluster:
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
            if not IS_CONTROL:
                (mount_point / "filler").write_bytes(bytes(shutil.disk_usage(mount_point).free - FREE_BYTES))
            require_status(send_request("PUT", f"{url}/listings/_doc/last", {"price": 1}), 201)
            has_moved = IS_CONTROL or wait_until(lambda: list_replica_nodes(cluster, "us-east") != [node], 60)
            if not has_moved:
                return [f"the replica is still only on {node}, with {shutil.disk_usage(mount_point).free} bytes free"]
            is_visible = wait_until(lambda: send_request("GET", f"{url}/listings/_doc/last").status == 200, 120)
            return [] if is_visible else ["the last write is not visible after 120 s"]


run_reproduction(reproduce)
