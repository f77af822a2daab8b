#!/usr/bin/env python3
"""SE-01, SE-09, LM-01: small differences from OpenSearch 3.5 that docs/compatibility.md does not list.

Each case has a search and an equivalent one, for which OpenSearch gives the same response. --control sends only the
equivalent ones.
"""

from typing import Any

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster

PROPERTIES = {"stars": {"type": "integer"}, "price": {"type": "double"}, "created": {"type": "date"}}


def create_range_search(field: str, **bounds: Any) -> dict:
    return {"size": 0, "query": {"range": {field: bounds}}}


def create_aggregation_search(aggregation_type: str, **parameters: Any) -> dict:
    return {"size": 0, "aggs": {"result": {aggregation_type: parameters}}}


CASES = [
    (create_range_search("stars", gte=3, include_lower=False), create_range_search("stars", gt=3)),
    (create_range_search("stars", lt=3, include_upper=True), create_range_search("stars", lte=3)),
    (create_range_search("price", gte=3, lte="Infinity"), create_range_search("price", gte=3)),
    (create_aggregation_search("terms", field="stars", include=[]), create_aggregation_search("terms", field="stars")),
    (
        create_aggregation_search("max", field="created", format="8yyyy"),
        create_aggregation_search("max", field="created", format="yyyy"),
    ),
    ({"size": 0, "query": {"match": {"_id": "1"}}}, {"size": 0, "query": {"term": {"_id": "1"}}}),
]


def summarize_search(index: Index, body: dict) -> tuple:
    response = index.send_read("_search", body)
    return response.status, response.body.get("hits", {}).get("total"), response.body.get("aggregations")


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", PROPERTIES)
        documents = [(number, {"stars": number, "price": number, "created": "2024-03-01"}) for number in range(1, 6)]
        index.write_documents([*documents, ("empty", {})])
        violations = []
        for body, equivalent_body in CASES:
            actual = summarize_search(index, equivalent_body if IS_CONTROL else body)
            if actual != (expected := summarize_search(index, equivalent_body)):
                violations.append(f"{body} gives {actual}, expected {expected}"[:400])
        response = send_request("POST", f"{index.url}/_msearch", '{}\n{"size": 0}\n' + ("" if IS_CONTROL else "\n\n"))
        if response.status == 200 and len(response.body["responses"]) != 1:
            violations.append("two trailing blank lines add a match_all search to an _msearch; OpenSearch answers 400")
        return violations


run_reproduction(reproduce)
