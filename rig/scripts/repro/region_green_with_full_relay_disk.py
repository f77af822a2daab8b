"""OP-20, FT-07, OP-15: health stays green while a voting relay cannot write its disk. Needs root, for a tmpfs.

The documented rolling restart (wait for green, then restart the next node) therefore stops every read of the region.
Expected: health is yellow and names the relay. The control does not fill the disk.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction
from region_support import (
    create_index,
    describe_response,
    fill_volume,
    get_health,
    list_nodes,
    log_step,
    mount_volume,
    require_condition,
    sample_reads,
    wait_for_green,
    write_documents,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--separate-roles", "--index-nodes", 2, "--heap", "256m") as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        restarted_relay, _, full_relay = list_nodes(cluster, "relay", "us-east")
        with mount_volume(cluster, full_relay, size_mb=16) as mount_point:
            require_condition(wait_for_green(url), "the region is green")
            for first_id in range(0, 2000, 20):
                if not IS_CONTROL:
                    fill_volume(mount_point)
                write_documents(url, "listings", range(first_id, first_id + 20))
                time.sleep(0.2)
            require_condition(
                IS_CONTROL or "No space left" in cluster.read_log(full_relay), f"{full_relay} logs ENOSPC"
            )
            is_green = wait_for_green(url, 5)
            log_step(f"after 20 s of writes: green {is_green}, problems {get_health(url)['problems']}")
            if not is_green:
                return []
            cluster.run_local("stop", restarted_relay)
            statuses, response = sample_reads(url, "listings", 10)
            log_step(f"with {restarted_relay} stopped: statuses {dict(statuses)}, last {describe_response(response)}")
            violations = (
                [] if IS_CONTROL else [f"health is green although {full_relay} has failed every disk write for 20 s"]
            )
            if 200 not in statuses:
                violations.append(
                    f"after green, stopping {restarted_relay} alone made every read fail: {describe_response(response)}"
                )
            return violations


run_reproduction(reproduce)
