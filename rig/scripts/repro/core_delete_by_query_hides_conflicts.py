"""SE-16, LM-01: _delete_by_query reports complete success although it has skipped a match that changed meanwhile.

One match of a later page gets a new price while the request runs. Expected, under the default conflicts=abort: 409 and
version_conflicts 1. The control changes a document that is no match.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, search_ids

MATCH_COUNT = 10_000
QUERY = {"term": {"seller": "banned"}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "250ms") as cluster, ThreadPoolExecutor(1) as executor:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        definition = {"mappings": {"properties": {"seller": {"type": "keyword"}}}}
        require_status(send_request("PUT", f"{home_url}/listings", definition), 200)
        documents = [(str(number), {"seller": "banned"}) for number in range(MATCH_COUNT)]
        index_documents(region_url, "listings", [*documents, ("other", {"seller": "other"})])
        deletion_url = f"{region_url}/listings/_delete_by_query?refresh=true"
        deletion = executor.submit(send_request, "POST", deletion_url, {"query": QUERY}, 60)
        if not wait_until(lambda: send_request("GET", f"{home_url}/listings/_doc/0").status == 404, 20, 0.01):
            raise RuntimeError("the first page was not deleted within 20 s")
        changed_id = "other" if IS_CONTROL else MATCH_COUNT - 1
        require_status(send_request("POST", f"{home_url}/listings/_update/{changed_id}", {"doc": {"price": 5}}), 200)
        response = deletion.result()
        body = require_status(response, 200, 409)
        counters = {name: body[name] for name in ("total", "deleted", "version_conflicts", "failures")}
        remaining_ids = search_ids(region_url, "listings", QUERY)
        summary = f"{MATCH_COUNT} matches: status {response.status} with {counters}; remaining matches {remaining_ids}"
        print(summary)
        return [summary] if len(remaining_ids) > body["version_conflicts"] else []


run_reproduction(reproduce)
