"""WR-05: writes that reach home through another region are sent again until they fail, if the route is slow.

The link between eu and us-east is cut, so eu's writes pass through us-west. Each link has a round trip of 250 ms, and
that from eu to us-west carries 1 Mbit/s. Six bulks of 200 kB, 10 s of its capacity, are sent at once. Expected: each is
saved within its timeout of 30 s. --long-route has round trips of 1 s and 8 Mbit/s. --control omits the cut.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_bulk_body,
    create_index,
    get_reason,
    get_region_status,
    require_condition,
)

IS_LONG_ROUTE = "--long-route" in sys.argv


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--rtt", "1000ms" if IS_LONG_ROUTE else "250ms") as cluster:
        create_index(cluster.get_url(), "listings")
        url = cluster.get_url("eu")
        if not IS_CONTROL:
            cluster.run_local("cut", "eu", "us-east")
            require_condition(lambda: get_region_status(cluster, "eu").get("parent") == "us-west", 30, "parent us-west")
        cluster.run_local("limit", "eu", "--bandwidth", "8mbit" if IS_LONG_ROUTE else "1mbit")
        time.sleep(4)
        body = create_bulk_body(range(20), 10_000)
        with PeriodicRequests(lambda _: send_request("POST", f"{url}/listings/_bulk", body, 45), 0.01, 6) as writes:
            time.sleep(1)
        print("bulks:", [(write.response.status, round(write.end - write.start, 1)) for write in writes.samples])
        return [
            f"a bulk failed after {write.end - write.start:.0f} s: {get_reason(write.response)}"
            for write in writes.samples
            if write.response.status != 200 or write.response.body["errors"]
        ]


run_reproduction(reproduce)
