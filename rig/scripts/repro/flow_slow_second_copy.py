"""BR-02, BR-06, FT-02: a slow second copy's backlog is unbounded, so one kill stops the index's reads.

A proxy limits the stream of index-2 to half of the write rate for 30 s, and index-1 is then killed. The limit stays, as
a slow node would. Expected: reads continue. --control omits the limit. --low-min-rate lowers write.min_rate
below the rate of index-2, so that flow control may hold the writers back.
"""

import sys
import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    ShapedCluster,
    create_bulk_body,
    create_index,
    find_longest_outage,
    wait_for_green,
)

NODES = {
    "log-1": "log, relay, gateway",
    "log-2": "log, relay",
    "log-3": "log, relay",
    "index-1": "index",
    "index-2": "index",
}
STREAM_BYTES_PER_SECOND = 200 * 790  # 200 writes/s of 790 compressed bytes


def reproduce() -> list[str]:
    settings = ["write.min_rate: 20"] if "--low-min-rate" in sys.argv else []
    with ShapedCluster(NODES, lambda _, destination: destination == "index-2", *settings) as cluster:
        url = cluster.url
        create_index(url, "listings")
        wait_for_green(url)
        with (
            PeriodicRequests(
                lambda _: send_request("POST", f"{url}/listings/_bulk", create_bulk_body(range(10), 1000)), 0.05
            ),
            PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.2) as reads,
        ):
            cluster.bytes_per_second.value = 0 if IS_CONTROL else STREAM_BYTES_PER_SECOND / 2
            time.sleep(30)
            cluster.processes["index-1"].kill()
            time.sleep(40)
        seconds, reason = find_longest_outage(reads.samples)
        return [f"after the kill, every read failed for {seconds:.0f} s: {reason}"] if reason else []


run_reproduction(reproduce)
