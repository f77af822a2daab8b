"""A search with nested `minimum_should_match: 2` ignores its timeout and never ends; a few of them stop all reads of a region.

Promises SE-07, RD-10, RD-12 and LM-03 (depth 50 is allowed). The query has depth 30 and `timeout: 1s`. It is
sent 8 times at once. Expected: each gets 200, 400, 429 or 504, and afterwards the nodes are idle and answer a plain search.

With --control, the same query has `minimum_should_match: 1`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, describe_response, load_documents, send_timed_request

NESTING_DEPTH = 30
SEARCH_COUNT = 8
SETTLE_SECONDS = 10


def build_nested_query() -> dict:
    query = {"term": {"title": "coat"}}
    for level in range(NESTING_DEPTH):
        clauses = [query, {"term": {"title": "wool"}}, {"term": {"title": f"size{level}"}}]
        query = {"bool": {"should": clauses, "minimum_should_match": 1 if IS_CONTROL else 2}}
    return query


def reproduce() -> list[str]:
    violations = []
    with StressCluster() as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"title": {"type": "text"}}, {"number_of_shards": 3})
        load_documents(url, "listings", ({"title": f"wool coat size{index % NESTING_DEPTH}"} for index in range(300)))
        create_index(url, "other", {"title": {"type": "text"}}, {"number_of_shards": 3})
        body = {"timeout": "1s", "query": build_nested_query()}
        with ThreadPoolExecutor(SEARCH_COUNT) as pool:
            results = list(
                pool.map(
                    lambda _: send_timed_request("POST", f"{url}/listings/_search", body, timeout=8),
                    range(SEARCH_COUNT),
                )
            )
        print("nested searches (status, seconds):", [(response.status, seconds) for response, seconds in results])
        if unanswered_count := sum(response.status == 0 for response, _ in results):
            violations.append(
                f"{unanswered_count} of {SEARCH_COUNT} searches with timeout=1s had no response after 8 s"
            )
            time.sleep(SETTLE_SECONDS)
        busy_cores = cluster.measure_busy_cores()
        response, seconds = send_timed_request("GET", f"{cluster.get_url(gateway_index=1)}/other/_search", timeout=10)
        print(f"busy cores: {busy_cores}; search of another index: {seconds} s, {describe_response(response, 100)}")
        if response.status != 200:
            violations.append(
                f"{SETTLE_SECONDS} s after the clients disconnected, a search of another index got {describe_response(response)}; busy cores: {busy_cores}"
            )
        if exits := cluster.describe_exits():
            violations.append(exits)
    return violations


run_reproduction(reproduce)
