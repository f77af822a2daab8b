"""SE-09: with a fractional `missing` on an integer field, `top_hits` has other documents than its bucket.

--control uses a whole number.
"""

from clients_support import create_index, index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction

VALUES = [-1, 0, 1, 2**53 + 1, -(2**53) - 1]
AGGREGATIONS = {"range": {"ranges": [{"to": 0}, {"from": 0}]}, "terms": {}}


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"stock": {"type": "long"}})
        index_documents(url, "listings", enumerate([{}, *({"stock": value} for value in VALUES)]))
        common = {"field": "stock", "missing": 2 if IS_CONTROL else 1.5}
        aggregations = {
            name: {name: {**common, **parameters}, "aggs": {"best": {"top_hits": {}}}}
            for name, parameters in AGGREGATIONS.items()
        }
        results = send_checked("POST", f"{url}/listings/_search", {"aggs": aggregations}).body["aggregations"]
        return [
            f"{name} bucket {bucket['key']} has {bucket['doc_count']} documents, and {bucket['best']['hits']['total']}"
            for name, result in results.items()
            for bucket in result["buckets"]
            if bucket["doc_count"] != bucket["best"]["hits"]["total"]["value"]
        ]


run_reproduction(reproduce)
