"""BR-02: nodes that lack CPU time make a connected region exceed 3 s, and steady writers are not held back.

Clients offer 4,000 writes/s of 1 kB of text. The index nodes of us-west then run for only a part of every 50 ms.
--leader slows the leader instead. --cold slows nothing, and judges the first seconds of newly started nodes under that
load. --control slows nothing, and judges warm nodes. --half-load offers 2,000 writes/s.
"""

import json
import os
import random
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, compute_max_lag, create_index, list_nodes

PERIOD_SECONDS = 0.05
RUNNING_RATIO = 0.15
BULK_INTERVAL_SECONDS = 0.2 if "--half-load" in sys.argv else 0.1
MAX_LAG_SECONDS = 3


def create_text_bulk(first_id: int) -> str:
    titles = (" ".join(f"w{random.randrange(50_000)}" for _ in range(140)) for _ in range(400))
    return "".join(
        f'{{"index":{{"_id":"{first_id + offset}"}}}}\n{json.dumps({"title": title})}\n'
        for offset, title in enumerate(titles)
    )


def limit_cpu_time(pids: list[int], seconds: float) -> None:
    for _ in range(round(seconds / PERIOD_SECONDS)):
        for signal_number, ratio in ((signal.SIGSTOP, 1 - RUNNING_RATIO), (signal.SIGCONT, RUNNING_RATIO)):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(PERIOD_SECONDS * ratio)


def reproduce() -> list[str]:
    bodies = [create_text_bulk(400 * number) for number in range(100)]
    options = ("--separate-roles", "--replicas", 0, "--index-nodes", 1, "--set", "write.min_rate=200")
    with Cluster("--regions", 2, *options) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(region_url, "listings")
        is_cold = "--cold" in sys.argv
        nodes = [cluster.get_leader()] if "--leader" in sys.argv else list_nodes(cluster, "us-west", "index")
        bulk_url = f"{home_url}/listings/_bulk?filter_path=items.*._seq_no"
        with PeriodicRequests(
            lambda number: send_request("POST", bulk_url, bodies[number % 100]), BULK_INTERVAL_SECONDS
        ) as writes:
            time.sleep(0 if is_cold else 25)
            with PeriodicRequests(lambda _: send_request("GET", f"{region_url}/listings/_count"), 0.2) as reads:
                limit_cpu_time([] if IS_CONTROL or is_cold else [cluster.get_pid(node) for node in nodes], 20)
        if sum(read.response.status == 200 for read in reads.samples) < len(reads.samples) / 2:
            raise RuntimeError("over half of the reads failed, so the lag is unknown")
        lag_seconds = compute_max_lag(writes.samples, reads.samples)
        rate_before, rate_after = (
            sum(
                len(write.response.body.get("items", []))
                for write in writes.samples
                if write.response.status == 200 and 0 < write.end - reads.samples[0].start - offset <= 10
            )
            // 10
            for offset in (-10, 10)
        )
        summary = (
            f"lag up to {lag_seconds:.1f} s; {rate_before} writes/s were saved before, and {rate_after} at the end"
        )
        print(summary)
        return [summary] if lag_seconds > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
