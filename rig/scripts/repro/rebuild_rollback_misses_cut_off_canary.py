"""RB-11, FT-15: a canary that is cut off during its rollback keeps the rolled-back layout if a manual rebuild follows.

us-west is the canary of a layout under which a query finds nothing. During a short cut of us-west, the operator rolls back
and starts a corrected manual rebuild. Expected: once connected, us-west returns to the first layout. --control omits
the second rebuild.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, search_ids, wait_for_rebuild_state

OUTAGE_SECONDS = 6
ROLLBACK_TIMEOUT = 25
QUERY = {"match": {"title": "bicycle"}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        rebuild_url = f"{home_url}/listings/_rebuild"
        definition = {"mappings": {"properties": {"title": {"type": "text"}}}}
        require_status(send_request("PUT", f"{home_url}/listings", definition), 200)
        index_documents(region_url, "listings", [("1", {"title": "Red Bicycle"})])
        mappings = {"properties": {"title": {"type": "text", "analyzer": "whitespace"}}}
        options = {"cutover": "manual", "keep_previous": "1h"}
        require_status(send_request("POST", rebuild_url, {**options, "mappings": mappings}), 202)
        wait_for_rebuild_state(home_url, "listings", "ready")
        require_status(send_request("POST", f"{rebuild_url}/_cutover?region=us-west"), 200)
        wait_for_rebuild_state(home_url, "listings", "active", "us-west")
        cluster.run_local("cut", "us-west")
        time.sleep(OUTAGE_SECONDS)
        require_status(send_request("POST", f"{rebuild_url}/_rollback"), 200, 202)
        if not IS_CONTROL:
            require_status(send_request("POST", rebuild_url, {**options, "settings": {"number_of_shards": 2}}), 202)
        cluster.run_local("heal")
        if wait_until(lambda: search_ids(region_url, "listings", QUERY) == ["1"], ROLLBACK_TIMEOUT):
            return []
        label = send_request("GET", f"{region_url}/listings/_search").body["_replication"]
        health = send_request("GET", f"{region_url}/_cluster/health").body["status"]
        rollback_status = send_request("POST", f"{rebuild_url}/_rollback?region=us-west").status
        return [
            f"{ROLLBACK_TIMEOUT} s after the cut, us-west is {health} and serves the rolled-back layout: {label}; "
            f"a rollback of that region gets {rollback_status}"
        ]


run_reproduction(reproduce)
