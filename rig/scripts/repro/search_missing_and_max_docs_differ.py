"""SE-01: two unlisted differences from OpenSearch. Needs TIDEMARK_OPENSEARCH_HOME.

A quoted number in a date sort's `missing` is read in the field's format, and
of two different `max_docs`, the URL's applies even if it is higher. --control sends a JSON number and equal limits.
"""

from clients_support import count_documents, create_index, index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch


def run_requests(url: str) -> dict:
    properties = {"created": {"type": "date", "format": "epoch_second"}}
    create_index(url, "listings", properties, number_of_shards=1)
    sources = {"old": {"created": 1_600_000_000}, "new": {"created": 1_800_000_000}}
    index_documents(url, "listings", {**sources, "empty": {}}.items())
    sort = {"created": {"missing": 1_700_000_000_000 if IS_CONTROL else "1700000000000"}}
    result = send_checked("POST", f"{url}/listings/_search", {"sort": sort}).body
    delete_url = f"{url}/listings/_delete_by_query?refresh=true&max_docs={1 if IS_CONTROL else 50}"
    send_request("POST", delete_url, {"max_docs": 1, "query": {"match_all": {}}})
    return {
        "sort order": [hit["_id"] for hit in result["hits"]["hits"]],
        "documents after _delete_by_query": count_documents(url, "listings"),
    }


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        expected = run_requests(opensearch_url)
        return [
            f"{name}: Tidemark has {outcome}, OpenSearch {expected[name]}"
            for name, outcome in run_requests(cluster.get_url()).items()
            if outcome != expected[name]
        ]


run_reproduction(reproduce)
