#!/usr/bin/env python3
"""RD-01, SE-01, SE-08: with min_score, field_value_factor gets 400 because of a deleted or replaced document.

Every live document has a positive `likes`. One deleted document had none, or an old version had a negative one.
--control gives those earlier versions a positive value too.
"""

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster

PROPERTIES = {"title": {"type": "text"}, "likes": {"type": "integer"}}
QUERY = {"function_score": {"query": {"match": {"title": "coat"}}, "field_value_factor": {"field": "likes"}}}
VALID_SOURCE = {"title": "coat", "likes": 5}
# By index name: the first version of document 0, its replacement or None, and the expected hits.total.
CASES = {"deleted": ({"title": "coat"}, None, 99), "replaced": ({"title": "coat", "likes": -1}, VALID_SOURCE, 100)}


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        for name, (first_source, second_source, expected_count) in CASES.items():
            index = Index(cluster.get_url(), name, PROPERTIES)
            index.write_documents([(0, VALID_SOURCE if IS_CONTROL else first_source)])
            index.write_documents((number, VALID_SOURCE) for number in range(1, 100))
            index.wait_for_flush()
            index.write_documents([(0, second_source)])
            index.run_search({"query": QUERY})
            response = index.send_read("_search", {"query": QUERY, "min_score": 0.0001})
            if response.status != 200 or response.body["hits"]["total"]["value"] != expected_count:
                violations.append(
                    f"{name}: expected {expected_count} hits, got {response.status} {str(response.body)[:190]}"
                )
    return violations


run_reproduction(reproduce)
