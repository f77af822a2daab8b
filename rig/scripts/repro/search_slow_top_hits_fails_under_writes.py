#!/usr/bin/env python3
"""SE-08, SE-09, RD-10: under any writes, top_hits and inner_hits get 503 if the search's first round takes over 2 s.

Every node is healthy, and the same search without top_hits succeeds well within the timeout of 30 s. The script adds
score functions until a search takes MIN_SEARCH_MILLIS, so that a small index stands in for a large one.
--control omits the writes.
"""

import threading

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster

MIN_SEARCH_MILLIS = 4000
MAX_WRITE_COUNT = 3000
TERMS = {"terms": {"field": "brand"}}
OPTIONS_BY_NAME = {
    "terms": {"aggs": {"brands": TERMS}},
    "top_hits": {"aggs": {"brands": {**TERMS, "aggs": {"first": {"top_hits": {"size": 1, "sort": ["_doc"]}}}}}},
    "inner_hits": {"size": 1, "collapse": {"field": "brand", "inner_hits": {"name": "first", "sort": ["_doc"]}}},
}


def create_query(function_count: int) -> dict:
    """The `now` bypasses the response cache."""
    functions = [{"random_score": {"seed": seed}} for seed in range(function_count)]
    return {
        "function_score": {"query": {"range": {"created": {"lte": "now"}}}, "functions": functions, "score_mode": "sum"}
    }


def calibrate_query(index: Index) -> dict:
    function_count = 20
    slow_search_count = 0
    while slow_search_count < 3:
        took_millis = index.run_search({"query": create_query(function_count)})["took"]
        slow_search_count = slow_search_count + 1 if took_millis >= MIN_SEARCH_MILLIS else 0
        function_count = function_count if slow_search_count else function_count * 3 // 2
    return create_query(function_count)


def write_periodically(index: Index, stop_event: threading.Event) -> None:
    for _ in range(MAX_WRITE_COUNT):
        if stop_event.wait(0.2):
            break
        send_request("PUT", f"{index.url}/_doc/0", {"brand": "brand-0", "created": 0})


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        properties = {"brand": {"type": "keyword"}, "created": {"type": "date"}}
        index = Index(cluster.get_url(), "listings", properties, {"number_of_replicas": 0})
        index.write_documents((number, {"brand": f"brand-{number % 3}", "created": 0}) for number in range(50_000))
        query = calibrate_query(index)
        stop_event = threading.Event()
        if not IS_CONTROL:
            threading.Thread(target=write_periodically, args=(index, stop_event), daemon=True).start()
        for name, options in OPTIONS_BY_NAME.items():
            response = index.send_once("_search", {"query": query, **options})
            print(f"{name}: status {response.status}, took {response.body.get('took') if response.status else None}")
            if response.status != 200 and name == "terms":
                raise RuntimeError(f"the search without top_hits got {response.status}: {response.body}")
            if response.status != 200:
                violations.append(f"{name}: expected status 200, got {response.status} {str(response.body)[:230]}")
        stop_event.set()
    return violations


run_reproduction(reproduce)
