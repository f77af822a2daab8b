#!/usr/bin/env python3
"""SE-09, SE-10, SE-01: date_range reads a JSON number as milliseconds, whatever the format of the field.

On an epoch_second field, every document lands in the last bucket. The range query and OpenSearch 3.5 read the same
number in the field's format. Five smaller differences from OpenSearch 3.5 follow, none of which is documented.
--control quotes the bounds, and omits the parameters that cause the other differences.
"""

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster

BOUND_SECONDS = 1_650_000_000
PROPERTIES = {"created": {"type": "date", "format": "epoch_second"}, "stars": {"type": "integer"}}
DOCUMENTS = [(1, {"created": 1_600_000_000, "stars": 5}), (2, {"created": 1_700_000_000})]


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", PROPERTIES)
        index.write_documents(DOCUMENTS)

        bound = str(BOUND_SECONDS) if IS_CONTROL else BOUND_SECONDS
        periods = {"date_range": {"field": "created", "ranges": [{"to": bound}, {"from": bound}]}}
        buckets = index.run_search({"aggs": {"periods": periods}})["aggregations"]["periods"]["buckets"]
        bucket_counts = [bucket["doc_count"] for bucket in buckets]
        query_counts = [index.count_documents({"range": {"created": {key: bound}}}) for key in ("lt", "gte")]
        if bucket_counts != [1, 1]:
            violations.append(
                f"date_range at {bound}: expected [1, 1], got {bucket_counts}; range queries: {query_counts}"
            )

        missing = 2 if IS_CONTROL else 2.5
        response = index.send_read("_search", {"aggs": {"stars": {"avg": {"field": "stars", "missing": missing}}}})
        if response.status != 200 or response.body["aggregations"]["stars"]["value"] != (5 + missing) / 2:
            violations.append(
                f"avg of an integer with missing={missing}: got {response.status} {str(response.body)[:150]}"
            )

        newest = {"max": {"field": "created"}} if IS_CONTROL else {"top_hits": {"size": 1}}
        response = index.send_read("_search", {"aggs": {"newest": newest}}, "&scroll=10s")
        if response.status != 200:
            violations.append(f"scroll with top_hits: expected 200, got {response.status} {str(response.body)[:150]}")

        hit = index.run_search({}, "" if IS_CONTROL else "&scroll=10s")["hits"]["hits"][0]
        if "sort" in hit:
            violations.append(f"scroll without sort: expected hits without sort values, got {hit['sort']}")

        tag_mapping = {"type": "keyword", "norms": True, "index_options": "docs" if IS_CONTROL else "freqs"}
        tag_index = Index(cluster.get_url(), "tags", {"tag": tag_mapping})
        tag_index.write_documents([(1, {"tag": "wool"}), (2, {"tag": "silk"})])
        score = tag_index.run_search({"query": {"fuzzy": {"tag": "wool"}}})["hits"]["max_score"]
        if abs(score - 0.31506687) > 1e-5:
            violations.append(f"fuzzy on a keyword with norms and freqs: expected the score 0.31506687, got {score}")

        # 01:10 EST is 40 minutes after 01:30 EDT, because the clocks go back in between.
        time_index = Index(cluster.get_url(), "times", {"time": {"type": "date"}})
        time_index.write_documents(
            [(1, {"time": "2024-11-03T01:40:00-04:00" if IS_CONTROL else "2024-11-03T01:10:00-05:00"})]
        )
        histogram = {"date_histogram": {"field": "time", "fixed_interval": "90m", "time_zone": "America/New_York"}}
        key = time_index.run_search({"aggs": {"times": histogram}})["aggregations"]["times"]["buckets"][0][
            "key_as_string"
        ]
        if key != "2024-11-03T01:30:00.000-04:00":
            violations.append(f"date_histogram of 90m: expected the bucket 2024-11-03T01:30:00.000-04:00, got {key}")
    return violations


run_reproduction(reproduce)
