#!/usr/bin/env python3
"""Searches with rare names or parameters get neither the answer of OpenSearch nor status 400 (SE-01).

Cases: stored_field, include_in_root, null_bound, score_field and bucket_key. --control sends a neighbouring search.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch
from security_support import require_success
from stress_support import load_documents

SHOP_MAPPING = {"type": "nested", "properties": {"name": {"type": "keyword"}}}
PROPERTIES = {
    "_score": {"type": "long"},
    "price": {"type": "long"},
    "image": {"type": "keyword", "index": False, "doc_values": False, "store": True},
    "shop": SHOP_MAPPING,
    "offers": {"type": "nested", "properties": {"shop": {**SHOP_MAPPING, "include_in_root": True}}},
}


def create_aggregation(name: str) -> dict:
    children = {name: {"max": {"field": "price"}}, "best": {"top_hits": {}}}
    return {"aggs": {"prices": {"terms": {"field": "price"}, "aggs": children}}}


SEARCHES = {
    "stored_field": {"query": {"exists": {"field": "price" if IS_CONTROL else "image"}}},
    "include_in_root": {"query": {"exists": {"field": "shop" if IS_CONTROL else "offers"}}},
    "null_bound": {"query": {"range": {"price": {"gte": 1, "lt" if IS_CONTROL else "gt": None}}}},
    "score_field": {"collapse": {"field": "price" if IS_CONTROL else "_score"}},
    "bucket_key": create_aggregation("highest" if IS_CONTROL else "key"),
}


def run_searches(url: str) -> dict[str, tuple]:
    """Returns the status, ids and aggregations of each case that the command line names, or of all."""
    require_success(send_request("PUT", f"{url}/listings", {"mappings": {"dynamic": False, "properties": PROPERTIES}}))
    common = {"image": "a.png", "shop": {"name": "a"}, "offers": {"shop": {"name": "a"}}}
    load_documents(url, "listings", [{"_score": number, "price": number, **common} for number in range(3)])
    results = {}
    for name in [name for name in SEARCHES if name in sys.argv] or SEARCHES:
        response = send_request("POST", f"{url}/listings/_search", SEARCHES[name])
        ids = sorted(hit["_id"] for hit in response.body.get("hits", {}).get("hits", []))
        results[name] = (response.status, ids, response.body.get("aggregations"))
    return results


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        expected, actual = run_searches(opensearch_url), run_searches(cluster.get_url())
    return [
        f"{name}: Tidemark: {result}; OpenSearch: {expected[name]}"[:300]
        for name, result in actual.items()
        if result != expected[name] and (IS_CONTROL or result[0] != 400)
    ]


if __name__ == "__main__":
    run_reproduction(reproduce)
