"""BR-12: a rebuild that does not fit the disk repeats or pauses for ever, and does not say why.

Needs root, for a tmpfs of 100 MB under one index node of a remote region. The serving generation takes 60 MB of it.
  default: that node has the only replica. Expected: the rebuild fails and names the node.
  --copy: the node copies the shard from a peer. Expected: the rebuild ends, and the node deletes its copy at most twice.
  --switched: home has switched already. Expected: the region fails with a reason, and ends once the volume has grown.
The control has a volume of 400 MB.
"""

import re
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from rebuild_support import get_rebuild_state, get_rebuild_status, wait_for_rebuild_state
from region_support import (
    REGION,
    count_documents,
    create_index,
    list_replicas,
    mount_volume,
    require_condition,
    run_command,
    send_checked,
    wait_for_green,
    write_documents,
)

DOCUMENT_COUNT = 15_000
IS_COPY = "--copy" in sys.argv
IS_SWITCHED = "--switched" in sys.argv


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "2ms") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)
        create_index(region_url, "listings", replica_count=2 if IS_COPY else 0)
        node = next(iter(list_replicas(cluster).values()))[-1]
        with mount_volume(cluster, node, "index", size_mb=400) as mount_point:
            require_condition(wait_for_green(region_url), "the region is green")
            write_documents(home_url, "listings", range(DOCUMENT_COUNT), padding_bytes=3000, bulk_size=200)
            # A replica flushes and commits only while it receives records.
            for _ in range(25):
                write_documents(home_url, "listings", [0])
                time.sleep(1)
            if not IS_CONTROL:
                run_command("mount", "-o", "remount,size=100m", mount_point)
            cluster.run_local("pause", node)
            body = {"cutover": "auto" if IS_SWITCHED else "manual", "ignore_disk_space": True}
            send_checked("POST", f"{home_url}/listings/_rebuild", body)
            wait_for_rebuild_state(home_url, "listings", "active" if IS_SWITCHED else "ready", "us-east")
            if IS_COPY:
                cluster.run_local("resume", node)
                time.sleep(100)
            send_checked("POST", f"{home_url}/listings/_rebuild/_cutover?region={REGION}")
            cluster.run_local("resume", node)
            wait_until(lambda: get_rebuild_state(home_url, "listings", REGION) in ("active", "failed"), 150)
            status = get_rebuild_status(home_url, "listings")
            state = status["regions"][REGION]["state"]
            generations = re.findall(r"Shard \d+-(\d+)-0 does not serve and is deleted", cluster.read_log(node))
            print(f"generations of the deleted replicas: {generations}")
            # After the cutover, the node also deletes the retained generation 1, which is counted separately.
            deletion_count = max(generations.count("1"), generations.count("2"))
            summary = f"{node} has deleted its replica {deletion_count} times; {status}"
            print(summary)
            is_expected = state == "active" if IS_COPY or IS_CONTROL else node in status.get("error", "")
            violations = [] if is_expected and deletion_count <= 2 else [summary]
            if IS_SWITCHED:
                run_command("mount", "-o", "remount,size=400m", mount_point)
                if not wait_until(lambda: get_rebuild_state(home_url, "listings") == "active", 60):
                    violations.append("the rebuild has not ended on the larger volume")
            if not wait_for_green(region_url) or count_documents(region_url, "listings").status != 200:
                violations.append("the region is not green afterwards")
            return violations


run_reproduction(reproduce)
