"""RB-11, a gap of bug 232: an aborted rebuild during a cut loses the rollback of a canary that adds a field under strict.

No document has the added field. With --control, no later rebuild starts.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import create_index, require_success, write_bulk
from rebuild_support import wait_for_rebuild_state

MAPPINGS = {"dynamic": "strict", "properties": {"title": {"type": "text"}}}
CANARY_MAPPINGS = {"dynamic": "strict", "properties": {"title": {"type": "text"}, "brand": {"type": "keyword"}}}


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        rebuild_url = f"{url}/listings/_rebuild"
        create_index(url, "listings", {"number_of_shards": 1}, MAPPINGS)
        write_bulk(url, "listings", {"1": {"title": "lamp"}})
        options = {"cutover": "manual", "keep_previous": "1h"}
        require_success("POST", rebuild_url, {**options, "mappings": CANARY_MAPPINGS})
        require_success("POST", f"{rebuild_url}/_cutover?region=us-east")
        wait_for_rebuild_state(url, "listings", "active", "us-east")
        cluster.run_local("cut", "us-west")
        time.sleep(6)
        if not IS_CONTROL:
            require_success("POST", rebuild_url, options)
            require_success("DELETE", rebuild_url)
        cluster.run_local("heal")
        time.sleep(3)
        response = send_request("POST", f"{rebuild_url}/_rollback")
        if response.status != 202:
            violations.append(f"the rollback got {response.status}, expected 202: {response.body['error']['reason']}")
    return violations


run_reproduction(reproduce)
