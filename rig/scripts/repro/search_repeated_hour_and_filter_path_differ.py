"""SE-01: a local time in the repeated hour of Europe/London, and an excluding filter_path, differ from OpenSearch.

--control uses Europe/Berlin, and excludes a path that passes no empty container.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch
from rebuild_support import require_status
from stress_support import create_index, load_documents

ZONE = "Europe/Berlin" if IS_CONTROL else "Europe/London"
LOCAL_TIME = "2024-10-27T02:30" if IS_CONTROL else "2024-10-27T01:30"
EXCLUDED_PATHS = "-took,-_shards,-_replication," + ("-hits.total" if IS_CONTROL else "-hits.hits._source")
DATE_RANGE = {"field": "created", "time_zone": ZONE, "ranges": [{"from": LOCAL_TIME}]}
SEARCHES = {
    "range": ("hits.total", {"query": {"range": {"created": {"gte": LOCAL_TIME, "time_zone": ZONE}}}}),
    "date_range": ("aggregations", {"aggs": {"recent": {"date_range": DATE_RANGE}}}),
    "filter_path": (EXCLUDED_PATHS, {"query": {"match_none": {}}}),
}


def run_searches(url: str) -> dict[str, dict]:
    create_index(url, "listings", {"created": {"type": "date"}})
    load_documents(url, "listings", [{"created": f"2024-10-27T0{hour}:45:00Z"} for hour in range(4)])
    return {
        name: require_status(send_request("POST", f"{url}/listings/_search?filter_path={filter_path}", body), 200)
        for name, (filter_path, body) in SEARCHES.items()
    }


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        expected, actual = run_searches(opensearch_url), run_searches(cluster.get_url())
    return [
        f"{name}: Tidemark: {body}; OpenSearch: {expected[name]}"
        for name, body in actual.items()
        if body != expected[name]
    ]


run_reproduction(reproduce)
