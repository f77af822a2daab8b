#!/usr/bin/env python3
"""SE-12, SE-09, RD-01: a repeated cross_fields search counts a deleted document in hits.total and in its buckets.

The deleted document was the shard's last one with the query's word in one of the fields.
--control keeps a second document with the word in that field.
"""

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster

PROPERTIES = {"title": {"type": "text"}, "brand": {"type": "text"}, "category": {"type": "keyword"}}
QUERY = {
    "bool": {
        "must": {"multi_match": {"query": "wool", "type": "cross_fields", "fields": ["title", "brand"]}},
        "filter": {"exists": {"field": "category"}},
    }
}


def read_counts(index: Index, bucket_count: int) -> tuple[int, dict[str, int]]:
    aggregations = {"categories": {"terms": {"field": "category", "size": bucket_count}}}
    result = index.run_search({"query": QUERY, "aggs": aggregations})
    buckets = result["aggregations"]["categories"]["buckets"]
    return result["hits"]["total"]["value"], {bucket["key"]: bucket["doc_count"] for bucket in buckets}


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", PROPERTIES)
        documents = [(number, {"title": "wool coat", "brand": "acme", "category": "coats"}) for number in range(3000)]
        hat = {"title": "red hat", "brand": "wool company", "category": "hats"}
        index.write_documents(documents + [("sold", hat)] + ([("unsold", hat)] if IS_CONTROL else []))
        index.wait_for_flush()
        for _ in range(30):
            read_counts(index, 10)
        index.write_documents([("sold", None)])
        expected = (3001, {"coats": 3000, "hats": 1}) if IS_CONTROL else (3000, {"coats": 3000})
        wrong_results = [result for result in (read_counts(index, 10) for _ in range(20)) if result != expected]
        print(f"_count: {index.count_documents(QUERY)}; the search with terms size 11: {read_counts(index, 11)}")
        if wrong_results:
            return [
                f"{len(wrong_results)} of 20 searches after the delete: expected {expected}, got {wrong_results[0]}"
            ]
    return []


run_reproduction(reproduce)
