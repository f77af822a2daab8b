#!/usr/bin/env python3
"""With ignore_unmapped, a geo query takes a field of a dynamic template for absent, and matches nothing (SE-03, SE-16).

Under must_not, _delete_by_query then deletes every listing. OpenSearch deletes only the distant ones.
--control omits ignore_unmapped, for which Tidemark answers 400.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch
from security_support import require_success
from stress_support import load_documents

MAPPINGS = {"dynamic_templates": [{"points": {"match": "*_location", "mapping": {"type": "geo_point"}}}]}
NEARBY_QUERY = {"geo_distance": {"distance": "50km", "pickup_location": "52.5,13.4", "ignore_unmapped": not IS_CONTROL}}


def delete_distant_listings(url: str) -> dict:
    require_success(send_request("PUT", f"{url}/listings", {"mappings": MAPPINGS}))
    load_documents(url, "listings", [{"pickup_location": "52.5,13.4"}] * 90 + [{"pickup_location": "40.7,-74"}] * 10)
    count = send_request("POST", f"{url}/listings/_count", {"query": NEARBY_QUERY})
    deletion = send_request("POST", f"{url}/listings/_delete_by_query", {"query": {"bool": {"must_not": NEARBY_QUERY}}})
    return {"status": deletion.status, "nearby": count.body.get("count"), "deleted": deletion.body.get("deleted")}


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        expected, actual = delete_distant_listings(opensearch_url), delete_distant_listings(cluster.get_url())
    summary = f"Tidemark: {actual}; OpenSearch: {expected}"
    print(summary)
    return [] if actual == expected or actual == {"status": 400, "nearby": None, "deleted": None} else [summary]


if __name__ == "__main__":
    run_reproduction(reproduce)
