"""BR-09, FT-14, OP-24: a shard that is ahead of a waiting read point fills the relays' disks, and the region never resumes.

Needs root, for an ext4 volume under each relay of us-west. A volume holds about 24 times channel.retention_bytes.
us-west backfills after a cut past retention, at a capped rate, while writes continue. A second index has ten documents, so
its backfill ends at once. The writes then end, and the cap is lifted. Expected: the region is current soon afterwards.
--control has no second index.
"""

import contextlib
import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from region_support import (
    REGION,
    count_documents,
    create_index,
    describe_response,
    get_health,
    get_region_state,
    list_nodes,
    log_step,
    mount_volume,
    require_condition,
    set_backfill_rate,
    wait_for_green,
    write_documents,
)

RECOVERY_TIMEOUT = 75


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "channel.retention_bytes=1mb") as cluster, contextlib.ExitStack() as cleanup:
        mount_points = []
        for node in list_nodes(cluster, "relay"):
            mount_points.append(cleanup.enter_context(mount_volume(cluster, node, "relay", 32, "ext4")))
            require_condition(wait_for_green(cluster.get_url(REGION)), "the region is green")
        home_url, url = cluster.get_url(), cluster.get_url(REGION)
        if not IS_CONTROL:
            create_index(url, "categories")
            write_documents(url, "categories", range(10))
        create_index(url, "listings")
        write_documents(url, "listings", range(100))
        set_backfill_rate(home_url, "200kbit")
        time.sleep(1)
        cluster.run_local("cut", REGION)
        time.sleep(5)
        write_documents(home_url, "listings", range(10_000))
        time.sleep(2)
        cluster.run_local("heal")
        is_backfilling = wait_until(lambda: get_region_state(home_url).get("state") == "backfilling", 30)
        require_condition(is_backfilling, "the region backfills")
        for bulk_index in range(350):
            seq_no = write_documents(home_url, "listings", range(40), padding_bytes=2500)
            time.sleep(0.2)
            if bulk_index % 50 == 49:
                log_step(f"free kB of the relays: {[shutil.disk_usage(path).free >> 10 for path in mount_points]}")
        set_backfill_rate(home_url, None)
        count_url = f"{url}/listings/_count?min_watermark={seq_no}"
        if wait_until(lambda: send_request("GET", count_url).status == 200, RECOVERY_TIMEOUT):
            log_step("the region is current")
            return []
        return [
            f"{RECOVERY_TIMEOUT} s after the last write ({seq_no}), a read gets "
            f"{describe_response(count_documents(url, 'listings'))}; the relays use "
            f"{[shutil.disk_usage(path).used >> 20 for path in mount_points]} MB; {get_health(url)['problems']}; "
            f"the state is {get_region_state(home_url).get('state')}"
        ]


run_reproduction(reproduce)
