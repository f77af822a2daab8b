"""A connected region whose link falls below half of a steady write rate exceeds 3 s, and no writer is held back.

The link still carries more than write.min_rate. --control leaves the link unchanged.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, compute_max_lag, create_bulk_body, create_index

MAX_LAG_SECONDS = 3


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "write.min_rate=100") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(region_url, "listings")
        body = create_bulk_body(range(10), 10_000)
        with PeriodicRequests(lambda _: send_request("POST", f"{home_url}/listings/_bulk", body), 0.2) as writes:
            time.sleep(15)
            if not IS_CONTROL:
                cluster.run_local("limit", "us-west", "--bandwidth", "1mbit")
            with PeriodicRequests(lambda _: send_request("GET", f"{region_url}/listings/_count"), 0.2) as reads:
                time.sleep(20)
        lag_seconds = compute_max_lag(writes.samples, reads.samples)
        saved_count = sum(
            write.response.status == 200 and not write.response.body["errors"] for write in writes.samples
        )
        summary = f"lag up to {lag_seconds:.1f} s; {saved_count} of {len(writes.samples)} bulks were saved"
        print(summary)
        return [summary] if lag_seconds > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
