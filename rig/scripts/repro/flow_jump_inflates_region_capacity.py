"""BR-02, WR-16: after a region has replayed a jump of positions, flow control no longer bounds a burst to that region.

us-west is cut off. The log nodes restart, so the next write continues at the wall clock, and they restart once more.
The new leader counts each position before its start as one write, and so measures a drain rate of 1e15 writes/s when
the region returns. Then unthrottled bulk loads start over the link of 25 Mbit/s. Expected: the lag stays under 3 s.
With --control, the first restart is omitted, so that the backlog has no jump. It needs five cores of its own.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, compute_max_lag, create_bulk_body, create_index, load_documents
from operator_support import LOG_NODES, log_step, run_parallel, start_nodes, wait_for_green

MAX_LAG_SECONDS = 3
LOAD_COUNT = 5
WRITER_COUNT = 6


def restart_home(cluster: Cluster) -> None:
    run_parallel(lambda node: cluster.run_local("stop", node), LOG_NODES)
    start_nodes(cluster, LOG_NODES)
    wait_for_green(cluster.get_url())


def measure_load_lag(url: str, region_url: str) -> float:
    """Runs an unthrottled bulk load for 12 s, and returns the highest lag at region_url in seconds."""
    body, stop = create_bulk_body(range(100), 10_000), threading.Event()

    def send_bulks() -> None:
        while not stop.is_set():
            send_request("POST", f"{url}/listings/_bulk?filter_path=errors", body)

    with (
        PeriodicRequests(lambda i: send_request("PUT", f"{url}/listings/_doc/s{i}", {"price": i}), 0.1) as writes,
        PeriodicRequests(lambda _: send_request("GET", f"{region_url}/listings/_count"), 0.2) as reads,
    ):
        for _ in range(WRITER_COUNT):
            threading.Thread(target=send_bulks, daemon=True).start()
        time.sleep(12)
        stop.set()
        time.sleep(4)
    return compute_max_lag(writes.samples, reads.samples)


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "150ms", "--bandwidth", "25mbit") as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(region_url, "listings")
        cluster.run_local("cut", "us-west")
        load_documents(url, "listings", 1500, 10_000)
        if not IS_CONTROL:
            restart_home(cluster)
        load_documents(url, "listings", 1000, 10_000)
        restart_home(cluster)
        cluster.run_local("heal")
        for number in range(1, LOAD_COUNT + 1):
            wait_for_green(region_url)
            time.sleep(3)
            lag_seconds = measure_load_lag(url, region_url)
            log_step(f"load {number}: lag up to {lag_seconds:.1f} s")
            if lag_seconds > MAX_LAG_SECONDS:
                return [f"during bulk load {number}, a saved write was invisible in us-west for {lag_seconds:.1f} s"]
        return []


run_reproduction(reproduce)
