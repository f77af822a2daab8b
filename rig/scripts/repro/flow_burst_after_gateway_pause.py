"""BR-02, WR-16: the writes that waited for a paused home gateway are admitted faster than the link drains.

2,000 writes/s of 1 kB use about 60% of a 20 Mbit/s link. Their gateway is paused for 8 s. Expected: every saved write is
searchable in us-west within 3 s. --control omits the pause.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, compute_max_lag, create_bulk_body, create_index, send_signal


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "250ms", "--bandwidth", "20mbit") as cluster:
        gateway_index = 1 if cluster.get_leader() == "us-east-2" else 0
        home_url, url = cluster.get_url(gateway_index=gateway_index), cluster.get_url("us-west")
        create_index(url, "listings")
        with PeriodicRequests(
            lambda _: send_request("POST", f"{home_url}/listings/_bulk", create_bulk_body(range(200), 960)), 0.1
        ) as writes:
            time.sleep(25)
            with PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.1) as reads:
                if not IS_CONTROL:
                    send_signal(cluster, f"us-east-{gateway_index + 2}", signal.SIGSTOP)
                time.sleep(8)
                send_signal(cluster, f"us-east-{gateway_index + 2}", signal.SIGCONT)
                time.sleep(20)
        lag = compute_max_lag(writes.samples, reads.samples)
        print(f"maximum lag: {lag:.1f} s")
        return [f"a saved write was not searchable in us-west after {lag:.1f} s"] if lag > 3 else []


run_reproduction(reproduce)
