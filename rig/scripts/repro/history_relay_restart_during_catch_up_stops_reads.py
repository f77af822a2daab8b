"""FT-14, FT-17, BR-06: during a catch-up, a region of which a majority restarts (no reboot) answers no read.

us-west is cut off beyond retention, and backfills slowly while its old read point serves. Its three processes are
killed, and two return with their disks and acknowledgement markers. Expected: the old read point serves again within seconds, also
if the region is then cut off again. --control restarts the two while the region is cut off, so that home cannot answer.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    create_index,
    get_reason,
    get_region_status,
    load_documents,
    require_condition,
    require_status,
    wait_for_green,
    wait_for_watermark,
)

RECOVERY_TIMEOUT = 25


def reproduce() -> list[str]:
    with Cluster(
        "--regions", 2, "--set", "channel.retention_bytes=1mb", "--set", "backfill.max_rate=500kbit"
    ) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings")
        wait_for_watermark(url, "listings", load_documents(home_url, "listings", 100))
        wait_for_green(url)
        cluster.run_local("cut", "us-west")
        time.sleep(6)
        load_documents(home_url, "listings", 3000, 10_000)
        time.sleep(2)
        cluster.run_local("heal")
        require_condition(
            lambda: get_region_status(cluster, "us-west").get("state") == "backfilling", 30, "state backfilling"
        )
        time.sleep(3)
        require_status(send_request("GET", f"{url}/listings/_count"), 200)

        for node in ("us-west-1", "us-west-2", "us-west-3"):
            cluster.run_local("kill", node)
        if IS_CONTROL:
            cluster.run_local("cut", "us-west")
        for node in ("us-west-2", "us-west-3"):
            cluster.run_local("start", node)
        violations = []
        for phase, command in (("after the restart", []), ("after the next cut", ["cut", "us-west"])):
            if command:
                cluster.run_local(*command)
            if not wait_until(lambda: send_request("GET", f"{url}/listings/_count").status == 200, RECOVERY_TIMEOUT):
                response = send_request("GET", f"{url}/listings/_count")
                violations.append(
                    f"no read was answered for {RECOVERY_TIMEOUT} s {phase}: {response.status} {get_reason(response)}"
                )
        return violations


run_reproduction(reproduce)
