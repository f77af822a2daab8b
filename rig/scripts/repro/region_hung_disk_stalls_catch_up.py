"""FT-07, FT-01, BR-09: the disk of one node hangs while its region catches up past retention.

Needs root, for an ext4 loop file and fsfreeze. Expected: the node counts as dead, and the shard's other replica
completes the catch-up. The control pauses the same node with SIGSTOP instead.
"""

import os
import sys

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from region_support import (
    REGION,
    count_documents,
    create_index,
    describe_response,
    get_health,
    get_region_state,
    list_replicas,
    log_step,
    mount_volume,
    require_condition,
    run_command,
    sample_reads,
    wait_for_green,
    write_documents,
)

CATCH_UP_TIMEOUT = 75
REPLICA_INDEX = 1 if "--second-replica" in sys.argv else 0


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "channel.retention_bytes=1mb") as cluster:
        home_url = cluster.get_url()
        create_index(home_url, "listings")
        write_documents(home_url, "listings", range(1000))
        require_condition(
            wait_until(lambda: [*map(len, list_replicas(cluster).values())] == [2], 30), "the shard has 2 replicas"
        )
        node = next(iter(list_replicas(cluster).values()))[REPLICA_INDEX]
        region_url = cluster.get_url(REGION, 1 if node.endswith("-2") else 0)
        with mount_volume(cluster, node, size_mb=256, file_system="ext4") as mount_point:
            require_condition(wait_for_green(region_url), "the region is green")
            cluster.run_local("cut", REGION)
            write_documents(home_url, "listings", range(1000, 6000))
            sample_reads(region_url, "listings", 8)
            require_condition(os.path.ismount(mount_point), f"{mount_point} is a mount point")
            try:
                if IS_CONTROL:
                    cluster.run_local("pause", node)
                else:
                    run_command("fsfreeze", "--freeze", mount_point)
                cluster.run_local("heal")
                log_step(f"healed the link; {node} is {'paused' if IS_CONTROL else 'on a frozen file system'}")
                has_caught_up = wait_until(
                    lambda: count_documents(region_url, "listings").body.get("count") == 6000, CATCH_UP_TIMEOUT
                )
                response, health = count_documents(region_url, "listings"), get_health(region_url)
                log_step(
                    f"{describe_response(response)}; state {get_region_state(home_url).get('state')}; problems {health['problems']}"
                )
            finally:
                if not IS_CONTROL:
                    run_command("fsfreeze", "--unfreeze", mount_point)
            if has_caught_up:
                return []
            wait_until(lambda: count_documents(region_url, "listings").body.get("count") == 6000, 30)
            log_step(f"after the disk has resumed: {describe_response(count_documents(region_url, 'listings'))}")
            return [
                f"with the disk of {node} hung, the region has not caught up after {CATCH_UP_TIMEOUT} s: {describe_response(response)}"
            ]


run_reproduction(reproduce)
