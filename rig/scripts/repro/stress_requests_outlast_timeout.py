#!/usr/bin/env python3
"""filter_path and _explain ignore the timeout and the client's disconnection (SE-07, LM-10).

filter_path: one small search for each core occupies a gateway's workers, so that a bulk of 100 kB gets no response.
explain: one _explain of a large terms query in nested bool queries fills the heaps of two index nodes.
--control sends one filter_path pattern, and the same query to _count.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import (
    StressCluster,
    create_index,
    describe_response,
    encode_json,
    load_documents,
    run_cases,
    send_timed_request,
)

BULK_BODY = ('{"index":{}}\n' + encode_json({"seller": "s" * 1000}) + "\n") * 100


def prepare_index(url: str, index: str) -> None:
    create_index(url, index, {"seller": {"type": "keyword"}, "price": {"type": "long"}})
    load_documents(url, index, ({"seller": f"s{number}", "price": number * 200} for number in range(300)))


def check_recovery(cluster: StressCluster, index: str) -> str:
    """Returns a violation unless a bulk succeeds within 20 s, and every node is then running and idle."""
    response, seconds = send_timed_request("POST", f"{cluster.get_url()}/{index}/_bulk", BULK_BODY, timeout=20)
    busy_cores = cluster.measure_busy_cores()
    summary = f"a later bulk: {describe_response(response, 90)} after {seconds} s; busy cores {busy_cores}"
    print(f"  {summary}")
    is_healthy = response.status == 200 and max(busy_cores.values()) < 1 and not cluster.list_exited_nodes()
    return "" if is_healthy else f"{summary} {cluster.describe_exits()}"


def send_filter_paths(cluster: StressCluster) -> str:
    prepare_index(cluster.get_url(), "filtered")
    patterns = ",".join(f"**.{number}" for number in range(1 if IS_CONTROL else 500))
    children = {name: {"stats": {"field": "price"}} for name in ("a", "b")}
    body = {"size": 0, "aggs": {"prices": {"histogram": {"field": "price", "interval": 1}, "aggs": children}}}
    url = f"{cluster.get_url()}/filtered/_search?timeout=10s&filter_path={patterns}"

    def send_search(delay: int) -> int:
        time.sleep(delay)
        return send_request("POST", url, body, timeout=15).status

    core_count = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(core_count) as executor:
        print(f"  statuses, 0 for a client timeout of 15 s: {list(executor.map(send_search, range(core_count)))}")
    return check_recovery(cluster, "filtered")


def send_explain(cluster: StressCluster) -> str:
    prepare_index(cluster.get_url(), "explained")
    query: dict = {"terms": {"seller": [f"{number}{'x' * 300}" for number in range(65_000)]}}
    for depth in range(45):
        required = [query, {"range": {"price": {"gte": -depth}}}]
        query = {"bool": {"must": required, "must_not": {"term": {"seller": f"x{depth}"}}, "boost": 2}}
    url = f"{cluster.get_url()}/explained/{'_count' if IS_CONTROL else '_explain/1'}"
    response, seconds = send_timed_request("POST", url, {"query": query}, timeout=40)
    print(f"  {describe_response(response, 90)} after {seconds} s")
    time.sleep(10)
    return check_recovery(cluster, "explained")


if __name__ == "__main__":
    run_reproduction(lambda: run_cases({"filter_path": send_filter_paths, "explain": send_explain}))
