"""A node that restarts without its replicas or free inodes delays a rebuild by 60 s, although its peers could build it.

Needs root, for a tmpfs with few inodes. Expected: the region switches within 30 s. --control leaves the inodes free.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from region_support import (
    count_documents,
    create_index,
    exhaust_inodes,
    mount_volume,
    require_condition,
    send_checked,
    wait_for_green,
    write_documents,
)

NODE = "us-east-1"
MAX_REBUILD_SECONDS = 30


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster, mount_volume(cluster, NODE, "index") as mount_point:
        url = cluster.get_url()
        create_index(url, "listings", replica_count=2)
        write_documents(url, "listings", range(1000))
        require_condition(wait_for_green(url), "the region is green")
        cluster.run_local("stop", NODE)
        for shard_directory in mount_point.glob("*-*-*"):
            shutil.rmtree(shard_directory)
        if not IS_CONTROL:
            exhaust_inodes(mount_point)
        cluster.run_local("start", NODE)

        def has_switched() -> bool:
            # A failed replica frees its scratch files, which would let it reopen.
            if not IS_CONTROL:
                exhaust_inodes(mount_point)
            response = count_documents(url, "listings")
            return response.status == 200 and response.body["_replication"]["generation"] == 2

        start_time = time.monotonic()
        send_checked("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": 6}, "source": "home"})
        has_finished = wait_until(has_switched, 100)
        result = f"switched: {has_finished}, after {time.monotonic() - start_time:.0f} s"
        print(result)
        return [result] if time.monotonic() - start_time > MAX_REBUILD_SECONDS else []


run_reproduction(reproduce)
