#!/usr/bin/env python3
"""One search with top_hits or inner_hits, or one scroll id, exhausts a gateway's heap of 1 GB (LM-04, LM-08, LM-10).

Cases: empty_buckets, inner_hits_name, scroll_id. --control replaces top_hits with max, and sends the same number of bytes
in a form that the gateway reserves.
"""

import base64
import time
from typing import Any

from harness import IS_CONTROL, run_reproduction
from stress_support import (
    StressCluster,
    create_index,
    describe_response,
    encode_json,
    load_documents,
    run_cases,
    send_timed_request,
)


def send_read(cluster: StressCluster, index: str, path: str, body: Any) -> str:
    """Creates index with 250 documents, sends body to path, and returns the exited nodes."""
    url = cluster.get_url()
    create_index(url, index, {"seller": {"type": "keyword"}, "price": {"type": "long"}})
    load_documents(url, index, ({"seller": f"s{number}", "price": 60_000 * (number % 2)} for number in range(250)))
    text = encode_json(body)
    response, seconds = send_timed_request("POST", url + path, text, timeout=90)
    print(f"  {len(text)} bytes: {describe_response(response)} after {seconds} s")
    time.sleep(2)
    return cluster.describe_exits()


def search_empty_buckets(cluster: StressCluster) -> str:
    child = {"max": {"field": "price"}} if IS_CONTROL else {"top_hits": {"size": 1}}
    histogram = {"histogram": {"field": "price", "interval": 1}, "aggs": {f"t{number}": child for number in range(30)}}
    return send_read(cluster, "buckets", "/buckets/_search", {"size": 0, "aggs": {"prices": histogram}})


def search_with_long_inner_hits_name(cluster: StressCluster) -> str:
    collapse = {"field": "seller", "inner_hits": {"name": "n" * 4_000_000, "size": 1}}
    return send_read(cluster, "groups", "/groups/_search", {"size": 1 if IS_CONTROL else 250, "collapse": collapse})


def continue_scroll_with_large_id(cluster: StressCluster) -> str:
    state = '{"now":1,"body":{"sort":[' + ",".join(["[{}]"] * 6_000_000) + "]}}"
    scroll_id = state if IS_CONTROL else base64.urlsafe_b64encode(state.encode()).decode()
    return send_read(cluster, "scrolled", "/_search/scroll", {"scroll_id": scroll_id})


CASES = {
    "empty_buckets": search_empty_buckets,
    "inner_hits_name": search_with_long_inner_hits_name,
    "scroll_id": continue_scroll_with_large_id,
}

if __name__ == "__main__":
    run_reproduction(lambda: run_cases(CASES))
