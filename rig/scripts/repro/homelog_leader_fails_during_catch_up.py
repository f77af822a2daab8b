"""BR-02, FT-03: if the leader fails while a follower catches up, saved writes stay invisible for over 3 s.

A follower is paused during a load of 500 MB. It resumes, and 0.5 s later the leader is killed under 100 writes/s.
--control waits for health green before the kill. --lag-only does not judge how long new writes wait.
"""

import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    compute_max_lag,
    create_index,
    list_nodes,
    load_documents,
    send_signal,
    wait_for_green,
    wait_for_watermark,
)


def reproduce() -> list[str]:
    with Cluster(
        "--regions", 1, "--separate-roles", "--replicas", 0, "--index-nodes", 1, "--set", "channel.retention_bytes=64mb"
    ) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        follower = next(node for node in list_nodes(cluster, "us-east", "log") if node != cluster.get_leader())
        send_signal(cluster, follower, signal.SIGSTOP)
        for _ in range(25):
            seq_no = load_documents(url, "listings", 400, 50_000)
        wait_for_watermark(url, "listings", seq_no)
        leader = cluster.get_leader()
        with (
            PeriodicRequests(
                lambda i: send_request("PUT", f"{url}/listings/_doc/s{i}", {"price": i}, timeout=45), 0.01
            ) as writes,
            PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.1) as reads,
        ):
            time.sleep(3)
            send_signal(cluster, follower, signal.SIGCONT)
            time.sleep(0.5)
            if IS_CONTROL:
                time.sleep(5)
                wait_for_green(url)
            send_signal(cluster, leader, signal.SIGKILL)
            time.sleep(12)
        ends = sorted(write.end for write in writes.samples if write.response.status == 201)
        outage, lag = max(later - earlier for earlier, later in zip(ends, ends[1:])), compute_max_lag(
            writes.samples, reads.samples
        )
        summary = f"no write was acknowledged for {outage:.1f} s, and a saved write was invisible for {lag:.1f} s"
        print(summary)
        return [summary] if lag > 3 or (outage > 3 and "--lag-only" not in sys.argv) else []


run_reproduction(reproduce)
