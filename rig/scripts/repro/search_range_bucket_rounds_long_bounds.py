#!/usr/bin/env python3
"""SE-10: a `range` bucket on a `long` above 2^53, or on -0.0, does not hold what the `range` query matches.

--control uses longs below 2^53, and 0.0.
"""

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster

FIRST_VALUE = 1_700_000_000_000 if IS_CONTROL else 1_700_000_000_000_000_000
ZERO = 0.0 if IS_CONTROL else -0.0


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", {"order_id": {"type": "long"}, "change": {"type": "double"}})
        index.write_documents((number, {"order_id": FIRST_VALUE + number, "change": ZERO}) for number in range(1000))
        violations = []
        for field, start, end in [
            ("order_id", FIRST_VALUE, FIRST_VALUE + 100),
            ("order_id", FIRST_VALUE + 120, FIRST_VALUE + 130),
            ("order_id", str(FIRST_VALUE + 120), str(FIRST_VALUE + 130)),
            ("change", 0, 1),
        ]:
            aggregation = {"range": {"field": field, "ranges": [{"from": start, "to": end}]}}
            result = index.run_search({"size": 0, "aggs": {"ranges": aggregation}})
            bucket_count = result["aggregations"]["ranges"]["buckets"][0]["doc_count"]
            query_count = index.count_documents({"range": {field: {"gte": start, "lt": end}}})
            if bucket_count != query_count:
                violations.append(f"{field} [{start!r}, {end!r}): doc_count {bucket_count}, range query {query_count}")
        return violations


run_reproduction(reproduce)
