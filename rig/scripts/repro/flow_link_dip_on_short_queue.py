"""BR-02: a link with a short queue falls below the write rate for a while, and the lag exceeds 3 s.

2,000 writes/s take 12 Mbit/s of a link that drops what would queue for over 50 ms. For 6 s it carries 9 Mbit/s, which is
above write.min_rate. --control leaves the rate unchanged.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, compute_max_lag, create_bulk_body, create_index

MAX_LAG_SECONDS = 3


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "250ms", "--bandwidth", "50mbit", "--set", "write.min_rate=200") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(region_url, "listings")
        cluster.run_local("lose", "us-west", "--queue", "50ms")
        with PeriodicRequests(
            lambda _: send_request("POST", f"{home_url}/listings/_bulk", create_bulk_body(range(40), 960)), 0.02
        ) as writes:
            time.sleep(12)
            with PeriodicRequests(lambda _: send_request("GET", f"{region_url}/listings/_count"), 0.1) as reads:
                cluster.run_local("limit", "us-west", "--bandwidth", "50mbit" if IS_CONTROL else "9mbit")
                time.sleep(6)
                cluster.run_local("limit", "us-west", "--bandwidth", "50mbit")
                time.sleep(8)
        if any(read.response.status != 200 for read in reads.samples):
            return ["a read in us-west failed"]
        summary = f"lag up to {(lag_seconds := compute_max_lag(writes.samples, reads.samples)):.1f} s"
        print(summary)
        return [summary] if lag_seconds > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
