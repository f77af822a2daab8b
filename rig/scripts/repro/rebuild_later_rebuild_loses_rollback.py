"""RB-11, FT-15: a rebuild that starts during a short cut loses the rollback of a canary.

The canary's layout makes a query find nothing.
  default: us-west is the canary. While it is cut off, the operator rolls back, starts a corrected manual rebuild, and
    switches us-east to it. Expected: once connected, us-west leaves the rolled-back layout. The control omits the switch.
  --automatic: as the default, but the corrected rebuild is automatic, and takes minutes in us-west. The control omits it.
  --failed: us-east is the canary. While us-west is cut off, the operator starts a corrected rebuild, which a stored
    document fails. Expected: a rollback works, because us-west serves the first layout. The control omits that rebuild.
"""

import os
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import index_documents, require_status, search_ids, wait_for_rebuild_state

IS_FAILED = "--failed" in sys.argv
IS_AUTOMATIC = "--automatic" in sys.argv
OUTAGE_SECONDS = 6
ROLLBACK_TIMEOUT = 20
QUERY = {"match": {"title": "bicycle"}}
MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}}}
CANARY_MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text", "analyzer": "whitespace"}}}
UNFIT_MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}, "size": {"type": "long"}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        canary = "us-east" if IS_FAILED else "us-west"
        home_url, canary_url = cluster.get_url(), cluster.get_url(canary)
        rebuild_url = f"{home_url}/listings/_rebuild"
        require_status(send_request("PUT", f"{home_url}/listings", {"mappings": MAPPINGS}), 200)
        index_documents(canary_url, "listings", [("1", {"title": "Red Bicycle", "size": "XL"})])
        if IS_AUTOMATIC:
            index_documents(canary_url, "listings", [(f"p{i}", {"text": os.urandom(4000).hex()}) for i in range(2000)])
        options = {"cutover": "manual", "keep_previous": "1h"}
        require_status(send_request("POST", rebuild_url, {**options, "mappings": CANARY_MAPPINGS}), 202)
        wait_for_rebuild_state(home_url, "listings", "ready")
        require_status(send_request("POST", f"{rebuild_url}/_cutover?region={canary}"), 200)
        wait_for_rebuild_state(home_url, "listings", "active", canary)
        cluster.run_local("cut", "us-west")
        time.sleep(OUTAGE_SECONDS)
        if IS_AUTOMATIC:
            require_status(send_request("POST", f"{rebuild_url}/_rollback"), 202)
            settings = {"persistent": {"backfill.max_rate": "1mbit"}}
            require_status(send_request("PUT", f"{home_url}/_cluster/settings", settings), 200)
            if not IS_CONTROL:
                require_status(send_request("POST", rebuild_url, {"source": "home"}), 202)
        elif not IS_FAILED:
            require_status(send_request("POST", f"{rebuild_url}/_rollback"), 202)
            require_status(send_request("POST", rebuild_url, {"cutover": "manual"}), 202)
            if not IS_CONTROL:
                require_status(send_request("POST", f"{rebuild_url}/_cutover?region=us-east"), 200)
                wait_for_rebuild_state(home_url, "listings", "active", "us-east")
        elif not IS_CONTROL:
            require_status(send_request("POST", rebuild_url, {**options, "mappings": UNFIT_MAPPINGS}), 202)
            wait_for_rebuild_state(home_url, "listings", "failed")
        cluster.run_local("heal")
        time.sleep(5)
        refusals = []
        if IS_FAILED:
            for path, body in ("/_rollback", None), (f"/_rollback?region={canary}", None), ("", {"mappings": MAPPINGS}):
                response = send_request("POST", rebuild_url + path, body)
                if response.status == 202:
                    break
                refusals.append(f"POST _rebuild{path}: {response.status} {response.body['error']['reason']}")
        if wait_until(lambda: search_ids(canary_url, "listings", QUERY) == ["1"], ROLLBACK_TIMEOUT):
            return []
        label = send_request("GET", f"{canary_url}/listings/_search").body["_replication"]
        return [f"{ROLLBACK_TIMEOUT} s after the cut, {canary} still serves the canary's layout: {label}; {refusals}"]


run_reproduction(reproduce)
