"""BR-06, FT-02: with one relay paused and a second a few seconds behind, a region answers no read.

A proxy limits the streams between the relays to 80% of the write rate, and one of the two downstream relays is paused.
Expected: reads are answered at the older watermark that two relays hold. --control omits the limit.
"""

import signal
import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import PeriodicRequests, ShapedCluster, create_bulk_body, create_index, find_longest_outage

NODES = {
    "log-1": "log, gateway",
    "log-2": "log, index",
    "log-3": "log, index",
    "relay-1": "relay",
    "relay-2": "relay",
    "relay-3": "relay",
}
STREAM_BYTES_PER_SECOND = 200 * 790  # 200 writes/s of 790 compressed bytes


def reproduce() -> list[str]:
    with ShapedCluster(
        NODES, lambda source, destination: source.startswith("relay") and destination.startswith("relay")
    ) as cluster:
        url = cluster.url
        create_index(url, "listings")
        paused_relay = "relay-3" if cluster.find_source_relay() != "relay-3" else "relay-2"
        with (
            PeriodicRequests(
                lambda _: send_request("POST", f"{url}/listings/_bulk", create_bulk_body(range(10), 1000)), 0.05
            ),
            PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.2) as reads,
        ):
            time.sleep(5)
            cluster.processes[paused_relay].send_signal(signal.SIGSTOP)
            time.sleep(7)
            cluster.bytes_per_second.value = 0 if IS_CONTROL else 0.8 * STREAM_BYTES_PER_SECOND
            time.sleep(25)
            cluster.bytes_per_second.value = 0
        seconds, reason = find_longest_outage(reads.samples)
        return [f"every read failed for {seconds:.0f} s: {reason}"] if reason else []


run_reproduction(reproduce)
