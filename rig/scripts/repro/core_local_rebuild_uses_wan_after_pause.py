"""RB-14, FT-08: after a pause for a nearly full disk, a rebuild with source local fetches the rest from home.

Needs root, for a tmpfs. Expected: no bulk WAN bytes, because the serving generation stays available. The small
partitions only make the rebuild last some seconds. The control does not fill the disk. With --past-retention, the writes during
the pause exceed the retention of the relays.
"""

import os
import shutil
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from rebuild_support import get_rebuild_status, wait_for_rebuild_state
from region_support import (
    REGION,
    create_index,
    get_region_state,
    list_replicas,
    log_step,
    mount_volume,
    require_condition,
    send_checked,
    wait_for_green,
    write_documents,
)

DOCUMENT_COUNT = 30_000
FREE_RATIO = 0.09
IS_PAST_RETENTION = "--past-retention" in sys.argv


def reproduce() -> list[str]:
    with Cluster(
        "--regions",
        2,
        "--rtt",
        "2ms",
        "--set",
        "rebuild.partition_documents=1000",
        *(["--set", "channel.retention_bytes=1mb"] if IS_PAST_RETENTION else []),
    ) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)

        def get_copied_count() -> int:
            return get_rebuild_status(home_url, "listings").get("regions", {}).get(REGION, {}).get("documents_done", 0)

        create_index(region_url, "listings", replica_count=0)
        node = next(iter(list_replicas(cluster).values()))[0]
        with mount_volume(cluster, node, "index", size_mb=600) as mount_point:
            require_condition(wait_for_green(region_url), "the region is green")
            write_documents(home_url, "listings", range(DOCUMENT_COUNT), padding_bytes=300)
            send_checked("POST", f"{region_url}/_refresh")
            send_checked("POST", f"{home_url}/listings/_rebuild", {"source": "local"})
            require_condition(wait_until(get_copied_count, 20, 0.02), "the rebuild has started")
            if not IS_CONTROL:
                usage = shutil.disk_usage(mount_point)
                with open(mount_point / "filler", "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, usage.free - int(usage.total * FREE_RATIO))
                time.sleep(3)
                if IS_PAST_RETENTION:
                    for _ in range(60):
                        write_documents(home_url, "listings", range(200), padding_bytes=4000)
                    time.sleep(25)
                copied_count = get_copied_count()
                (mount_point / "filler").unlink()
                log_step(f"the rebuild paused at {copied_count} documents")
                require_condition(copied_count < DOCUMENT_COUNT, "the rebuild has paused before its end")
            wait_for_rebuild_state(home_url, "listings", "active", timeout=150)
            wan_bytes = get_region_state(home_url)["wan_bytes"]
            print(
                *(line[:330] for line in cluster.read_log(node).splitlines() if "starts a backfill" in line), sep="\n"
            )
            return [f"a rebuild with source local caused bulk WAN traffic: {wan_bytes}"] if wan_bytes["bulk"] else []


run_reproduction(reproduce)
