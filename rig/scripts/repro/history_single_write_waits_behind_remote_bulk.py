"""WR-18: at a remote gateway, a single write waits until all earlier bulks have crossed the link to home.

Twelve clients send bulks of 2 MB through one gateway of us-west, over a 40 Mbit/s link. Single writes go through the
same gateway. Expected: they take about one round trip. --control sends them through the region's other gateway, which
shares the link.
"""

import statistics
import threading

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_bulk_body, create_index


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--bandwidth", "40mbit", "--heap", "1g") as cluster:
        bulk_url, url = cluster.get_url("us-west"), cluster.get_url("us-west", int(IS_CONTROL))
        create_index(url, "listings")
        # After the first bulk every create gets 409 and adds no record, so flow control delays nothing.
        body = create_bulk_body(range(200), 10_000).replace('{"index":', '{"create":')

        def send_bulks() -> None:
            for _ in range(5):
                send_request("POST", f"{bulk_url}/listings/_bulk", body, timeout=60)

        threads = [threading.Thread(target=send_bulks) for _ in range(12)]
        with PeriodicRequests(lambda i: send_request("DELETE", f"{url}/listings/_doc/s{i}", timeout=60), 0.2) as writes:
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        latencies = [write.end - write.start for write in writes.samples]
        summary = (
            f"single writes took {statistics.median(latencies):.1f} s at the median and {max(latencies):.1f} s at most"
        )
        print(summary)
        return [summary] if statistics.median(latencies) > 2 else []


run_reproduction(reproduce)
