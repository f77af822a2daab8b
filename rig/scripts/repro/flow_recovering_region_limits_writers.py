"""WR-17: a region that catches up after an outage limits all writers to the write rate at the time of its return.

us-west is cut off, misses a load, and returns during a pause of the writers. Its link is faster than they are. They resume their
earlier rate. Expected: they are not slowed. With --control, us-west stays cut off.
"""

import collections
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_bulk_body, create_index, get_region_status

BULK_SIZE = 60
BULK_INTERVAL_SECONDS = 0.1


def measure_writes(url: str, seconds: int) -> tuple[float, str]:
    """Offers 600 writes/s, and returns the ratio of them that was saved within `seconds`, and a summary."""
    body = create_bulk_body(range(BULK_SIZE), 900)
    with PeriodicRequests(
        lambda _: send_request("POST", f"{url}/listings/_bulk", body), BULK_INTERVAL_SECONDS
    ) as bulks:
        time.sleep(seconds)
        end_time = time.monotonic()
    statuses: collections.Counter = collections.Counter()
    saved_count = 0
    for _, end, response in bulks.samples:
        codes = [response.status] * BULK_SIZE
        if response.status == 200:
            codes = [item["index"]["status"] for item in response.body["items"]]
        statuses.update(codes)
        saved_count += sum(code < 300 and end <= end_time for code in codes)
    max_latency = max(bulk.end - bulk.start for bulk in bulks.samples)
    summary = f"{saved_count / seconds:.0f} writes/s, latency up to {max_latency:.1f} s, statuses {dict(statuses)}"
    return saved_count / statuses.total(), summary


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--bandwidth", "5mbit", "--set", "write.min_rate=100") as cluster:
        url = cluster.get_url()
        create_index(cluster.get_url("us-west"), "listings")
        cluster.run_local("cut", "us-west")
        time.sleep(4)
        print("during the cut:", measure_writes(url, 35)[1])
        time.sleep(7)
        if not IS_CONTROL:
            cluster.run_local("heal")
        time.sleep(4)
        saved_ratio, summary = measure_writes(url, 30)
        print(f"afterwards: {summary}; us-west: {get_region_status(cluster, 'us-west')}")
        return [summary] if saved_ratio < 0.95 else []


run_reproduction(reproduce)
