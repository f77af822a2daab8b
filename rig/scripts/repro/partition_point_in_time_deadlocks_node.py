"""A point in time that expires just after a cutover deadlocks an index node permanently (BR-02, BR-12). It needs no fault.

A flush of the replaced generation is suspended under the IndexWriter's lock while searches queue. The node's event loop then waits
for that lock to close the point in time. Each trial puts a cutover and a search burst at the flush that follows a write by 10 s.
The control opens no point in time. The race does not occur in every run, so repeat the script before you trust exit status 0.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_bulk_body,
    create_index,
    list_nodes,
    load_documents,
    require_condition,
    require_status,
    send_signal,
)

CUTOVER_OFFSETS = [9.8, 9.9, 10.0, 10.1, 10.25]
TRIAL_INTERVAL = 7
BURST_SECONDS = 3.5
SLOW_SEARCH = {
    "size": 0,
    "aggs": {
        "prices": {"terms": {"field": "price", "size": 1}, "aggs": {"count": {"cardinality": {"field": "price"}}}}
    },
}


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def send_searches(url: str, start_time: float) -> None:
    sleep_until(start_time)
    while time.monotonic() < start_time + BURST_SECONDS:
        send_request(
            "POST",
            f"{url}/searched/_search",
            {**SLOW_SEARCH, "query": {"range": {"price": {"gte": time.monotonic_ns() % 997}}}},
            5,
        )


def run_trial(url: str, index: str, cutover_offset: float, start_time: float) -> None:
    body = create_bulk_body(range(400), 100)
    sleep_until(start_time)
    send_request("POST", f"{url}/{index}/_bulk", body, 5)
    if not IS_CONTROL:
        send_request("POST", f"{url}/{index}/_search/point_in_time?keep_alive=24s", timeout=5)
    sleep_until(start_time + 12.5)
    send_request("POST", f"{url}/{index}/_bulk", body, 5)
    write_time = time.monotonic()
    for _ in range(24):
        threading.Thread(target=send_searches, args=(url, write_time + 9.5), daemon=True).start()
    sleep_until(write_time + cutover_offset)
    send_request("POST", f"{url}/{index}/_rebuild/_cutover", timeout=5)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--set", "search.threads=1") as cluster:
        url, indexes = cluster.get_url(), [f"listings{number}" for number in range(len(CUTOVER_OFFSETS))]
        create_index(url, "searched", number_of_replicas=2)
        load_documents(url, "searched", 30_000, 8)
        require_status(send_request("POST", f"{url}/searched/_search", SLOW_SEARCH), 200)
        for index in indexes:
            create_index(url, index, 16, number_of_replicas=2)
            send_request("POST", f"{url}/{index}/_rebuild", {"settings": {"number_of_shards": 1}, "cutover": "manual"})
        for index in indexes:
            require_condition(
                lambda: send_request("GET", f"{url}/{index}/_rebuild").body.get("state") == "ready",
                40,
                f"{index} is ready",
            )
        with PeriodicRequests(lambda _: send_request("PUT", f"{url}/searched/_doc/0", {"price": 0}, 5), 0.05):
            for number, (index, offset) in enumerate(zip(indexes, CUTOVER_OFFSETS)):
                threading.Thread(
                    target=run_trial, args=(url, index, offset, time.monotonic() + number * TRIAL_INTERVAL), daemon=True
                ).start()
            time.sleep(len(indexes) * TRIAL_INTERVAL + 30)

        nodes = list_nodes(cluster, "us-east", "index")
        for node in nodes:
            send_signal(cluster, node, signal.SIGQUIT)
        health = send_request("GET", f"{url}/_cluster/health", timeout=5).body
        problems = health.get("problems") if isinstance(health, dict) else health
        time.sleep(2)
        return [
            f"10 s after the last search, the event loop of {node} is blocked; problems={problems}"
            for node in nodes
            if any(
                stack.startswith('"index" ') and "BLOCKED" in stack for stack in cluster.read_log(node).split("\n\n")
            )
        ]


run_reproduction(reproduce)
