"""BR-02, FT-11: after a short burst, all shards subscribe to one relay, and its peers never catch up.

Six index nodes each hold a copy. A proxy limits the outbound streams of the relay that feeds its peers to 1.2 MB/s; its
two peers and two index nodes need 0.74 MB/s. A burst of 2 s of additional writes delays the peers, so all six index nodes
move to that relay, which then needs 1.6 MB/s. Expected: the lag is under 3 s again 20 s after the burst.
--control omits the burst.
"""

import multiprocessing
import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    ShapedCluster,
    compute_max_lag,
    create_bulk_body,
    create_index,
    require_condition,
    wait_for_green,
)

NODES = {
    "log-1": "log, gateway",
    "log-2": "log",
    "log-3": "log",
    **{f"relay-{i}": "relay" for i in (1, 2, 3)},
    **{f"index-{i}": "index" for i in range(1, 7)},
}
RELAY_BYTES_PER_SECOND = 1_200_000


def count_subscriptions(url: str, relay: str) -> int:
    lines = str(send_request("GET", f"{url}/metrics?node={relay}").body).splitlines()
    return sum(int(float(line.split()[-1])) for line in lines if line.startswith("tidemark_channel_subscriptions"))


def reproduce() -> list[str]:
    relay_number = multiprocessing.Value("i", 1, lock=False)
    with ShapedCluster(NODES, lambda source, _: source == f"relay-{relay_number.value}") as cluster:
        url = cluster.url
        create_index(url, "listings", number_of_replicas=5)
        wait_for_green(url)
        with (
            PeriodicRequests(
                lambda _: send_request("POST", f"{url}/listings/_bulk", create_bulk_body(range(10), 1000)), 0.05
            ) as writes,
            PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.2) as reads,
        ):
            time.sleep(20)
            relay = cluster.find_source_relay()
            relay_number.value = int(relay[-1])
            require_condition(lambda: count_subscriptions(url, relay) == 4, 30, f"4 subscriptions at {relay}")
            cluster.bytes_per_second.value = RELAY_BYTES_PER_SECOND
            time.sleep(5)
            initial_count = count_subscriptions(url, relay)
            if not IS_CONTROL:
                send_request("POST", f"{url}/listings/_bulk", create_bulk_body(range(400), 1000))
            burst_time = time.monotonic()
            time.sleep(40)
            final_count = count_subscriptions(url, relay)
        late_reads = [read for read in reads.samples if read.start > burst_time + 20]
        lag, failure_count = compute_max_lag(writes.samples, late_reads), sum(
            read.response.status != 200 for read in late_reads
        )
        summary = (
            f"20 to 40 s after the burst, the lag reached {lag:.1f} s and {failure_count} of {len(late_reads)} reads failed; "
            f"{relay} went from {initial_count} to {final_count} subscriptions"
        )
        print(summary)
        return [summary] if lag > 3 or failure_count else []


run_reproduction(reproduce)
