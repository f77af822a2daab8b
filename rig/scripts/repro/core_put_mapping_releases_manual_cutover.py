"""RB-05, RB-19: PUT _mapping during a short outage switches a region to a layout that nobody has released for it.

A manual rebuild has switched only the canary, us-east. Expected: us-west stays on the old layout through the outage.
The control sends the same PUT _mapping without the outage.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, search_ids, wait_for_rebuild_state

OUTAGE_SECONDS = 6
QUERY = {"match": {"title": "bicycle"}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        definition = {"mappings": {"properties": {"title": {"type": "text"}}}}
        require_status(send_request("PUT", f"{home_url}/listings", definition), 200)
        index_documents(region_url, "listings", [("1", {"title": "Red Bicycle"})])
        mappings = {"properties": {"title": {"type": "text", "analyzer": "whitespace"}}}
        rebuild = {"cutover": "manual", "mappings": mappings, "confirm_field_changes": ["title"]}
        require_status(send_request("POST", f"{home_url}/listings/_rebuild", rebuild), 202)
        wait_for_rebuild_state(home_url, "listings", "ready")
        require_status(send_request("POST", f"{home_url}/listings/_rebuild/_cutover?region=us-east"), 200)
        wait_for_rebuild_state(home_url, "listings", "active", "us-east")
        if not IS_CONTROL:
            cluster.run_local("cut", "us-west")
        time.sleep(OUTAGE_SECONDS)
        update = send_request("PUT", f"{home_url}/listings/_mapping", {"properties": {"color": {"type": "keyword"}}})
        print(f"PUT _mapping: {update.status} {str(update.body)[:200]}")
        cluster.run_local("heal")
        if not wait_until(lambda: search_ids(region_url, "listings", QUERY) != ["1"], 25):
            return []
        served = send_request("GET", f"{region_url}/listings/_mapping").body
        rollback_status = send_request("POST", f"{home_url}/listings/_rebuild/_rollback").status
        return [f"us-west was never released, and serves {served}; a rollback gets {rollback_status}"]


run_reproduction(reproduce)
