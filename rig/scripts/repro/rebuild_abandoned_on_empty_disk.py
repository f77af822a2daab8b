"""FT-08, BR-12: after two short peaks of disk usage, a node never restores a replica, although its disk is empty.

Needs root, for a tmpfs under the node with the only copy in us-west. Home is the canary, and us-west is ready. Another
program fills the volume twice, for 1 s each time. Expected: us-west switches once it is released, because 99% of the
volume is free. --control fills the volume only once.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import get_rebuild_state, get_rebuild_status, wait_for_rebuild_state
from region_support import (
    REGION,
    create_index,
    list_replicas,
    mount_volume,
    require_condition,
    run_command,
    send_checked,
    wait_for_green,
    write_documents,
)

CUTOVER_TIMEOUT = 45


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)
        rebuild_url = f"{home_url}/listings/_rebuild"
        create_index(region_url, "listings", replica_count=0)
        [[node]] = list_replicas(cluster).values()
        with mount_volume(cluster, node, "index", size_mb=200) as mount_point:
            require_condition(wait_for_green(region_url), "the region is green")
            write_documents(home_url, "listings", range(100))
            send_checked("POST", rebuild_url, {"cutover": "manual"})
            wait_for_rebuild_state(home_url, "listings", "ready")
            require_condition([*list_replicas(cluster).values()] == [[node]] * 2, f"{node} has both generations")
            send_checked("POST", f"{rebuild_url}/_cutover?region=us-east")
            wait_for_rebuild_state(home_url, "listings", "active", "us-east")
            for _ in range(1 if IS_CONTROL else 2):
                usage = shutil.disk_usage(mount_point)
                run_command("fallocate", "-l", usage.free - usage.total * 4 // 100, mount_point / "filler")
                time.sleep(1)
                (mount_point / "filler").unlink()
                time.sleep(8)
            send_checked("POST", f"{rebuild_url}/_cutover?region={REGION}")
            if wait_until(lambda: get_rebuild_state(home_url, "listings") == "active", CUTOVER_TIMEOUT):
                return []
            usage = shutil.disk_usage(mount_point)
            return [
                f"{usage.free / usage.total:.1%} of the volume is free, and {CUTOVER_TIMEOUT} s after the release the "
                f"status is {get_rebuild_status(home_url, 'listings')['regions'][REGION]}; a new rebuild gets "
                f"{send_request('POST', rebuild_url, {}).status}, an abort {send_request('DELETE', rebuild_url).status}"
            ]


run_reproduction(reproduce)
