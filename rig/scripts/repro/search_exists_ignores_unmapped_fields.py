"""SE-01, SE-03: in an index whose mapping omits `dynamic`, _delete_by_query deletes a document that OpenSearch keeps.

`exists` on an object, and a field pattern, silently skip unmapped fields. --control sets `dynamic: true`, which means the same
to OpenSearch, and under which these requests get 400. Needs TIDEMARK_OPENSEARCH_HOME.
"""

from clients_support import fetch_sources, index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch

MAPPINGS = {"properties": {"seller": {"properties": {"name": {"type": "text"}}}}}
DOCUMENTS = {"person": {"seller": {"name": "Ann"}}, "company": {"seller": {"company": "Acme"}}, "orphan": {}}
PATTERN_QUERY = {"multi_match": {"query": "acme", "fields": ["seller.*"]}}
ORPHAN_QUERY = {"bool": {"must_not": {"exists": {"field": "seller"}}}}


def run_requests(url: str) -> dict:
    """Returns the outcome of each request that was answered with 200."""
    send_checked("PUT", f"{url}/listings", {"mappings": {**MAPPINGS, **({"dynamic": True} if IS_CONTROL else {})}})
    index_documents(url, "listings", DOCUMENTS.items())
    outcomes = {}
    response = send_request("POST", f"{url}/listings/_count", {"query": PATTERN_QUERY})
    if response.status == 200:
        outcomes["matches of seller.*"] = response.body["count"]
    if send_request("POST", f"{url}/listings/_delete_by_query?refresh=true", {"query": ORPHAN_QUERY}).status == 200:
        outcomes["ids after _delete_by_query"] = sorted(fetch_sources(url, "listings"))
    return outcomes


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        expected = run_requests(opensearch_url)
        return [
            f"{name}: Tidemark has {outcome}, OpenSearch {expected[name]}"
            for name, outcome in run_requests(cluster.get_url()).items()
            if outcome != expected[name]
        ]


run_reproduction(reproduce)
