"""RB-11: a canary that is cut off during a rollback keeps the rolled-back layout while a later manual rebuild is pending.

The canary's layout drops the field status. Expected: once the cut ends, the region returns to the first layout, and it
takes the later one only when it is released. The control begins no later rebuild.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, search_ids, wait_for_rebuild_state

REGION = "us-west"
MAPPINGS = {"dynamic": False, "properties": {"status": {"type": "keyword"}}}
QUERY = {"bool": {"must_not": {"term": {"status": "banned"}}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url(REGION)
        rebuild_url = f"{url}/listings/_rebuild"
        require_status(send_request("PUT", f"{url}/listings", {"mappings": MAPPINGS}), 200)
        index_documents(url, "listings", [("1", {"status": "banned"})])
        canary = {"mappings": {"dynamic": False}, "confirm_field_changes": ["status"], "cutover": "manual"}
        require_status(send_request("POST", rebuild_url, canary), 202)
        require_status(send_request("POST", f"{rebuild_url}/_cutover?region={REGION}"), 200)
        wait_for_rebuild_state(url, "listings", "active", REGION)
        cluster.run_local("cut", REGION)
        require_status(send_request("POST", f"{rebuild_url}/_rollback"), 200, 202)
        later = {"settings": {"number_of_shards": 2}, "cutover": "manual"}
        if not IS_CONTROL and not wait_until(lambda: send_request("POST", rebuild_url, later).status == 202, 40):
            raise RuntimeError("the later rebuild was refused")
        cluster.run_local("heal")
        if not wait_until(lambda: search_ids(region_url, "listings", QUERY) == [], 45):
            return [f"45 s after the cut, {REGION} returns a banned listing from the rolled-back layout"]
        if IS_CONTROL:
            return []
        wait_for_rebuild_state(url, "listings", "ready", REGION)
        answer = require_status(send_request("GET", f"{region_url}/listings/_search"), 200)
        require_status(send_request("POST", f"{rebuild_url}/_cutover"), 200)
        wait_for_rebuild_state(url, "listings", "active")
        generation = answer["_replication"]["generation"]
        return [] if generation == 3 else [f"before its release, {REGION} served generation {generation}, expected 3"]


run_reproduction(reproduce)
