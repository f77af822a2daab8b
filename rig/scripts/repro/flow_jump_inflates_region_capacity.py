"""BR-02, WR-16: after a region has replayed a jump of positions, flow control no longer bounds a burst to that region.

us-west is cut off. The log nodes restart, so the next write continues at the wall clock, and they restart once more.
The new leader counts each position before its start as one write, and so measures a drain rate of 1e15 writes/s when
the region returns. Then unthrottled bulk loads start over the link of 25 Mbit/s. Expected: the lag stays under 3 s.
With --control, the first restart is omitted, so that the backlog has no jump. It needs five cores of its own.
"""

import time

from bulk_load_support import measure_load_lag
from harness import IS_CONTROL, Cluster, run_reproduction
from history_support import create_index, load_documents
from operator_support import LOG_NODES, log_step, run_parallel, start_nodes, wait_for_green

MAX_LAG_SECONDS = 3
LOAD_COUNT = 5


def restart_home(cluster: Cluster) -> None:
    run_parallel(lambda node: cluster.run_local("stop", node), LOG_NODES)
    start_nodes(cluster, LOG_NODES)
    wait_for_green(cluster.get_url())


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
            lag_seconds = measure_load_lag(url, region_url, "listings")
            log_step(f"load {number}: lag up to {lag_seconds:.1f} s")
            if lag_seconds > MAX_LAG_SECONDS:
                return [f"during bulk load {number}, a saved write was invisible in us-west for {lag_seconds:.1f} s"]
        return []


run_reproduction(reproduce)
