#!/usr/bin/env python3
"""In a region that has not switched, _delete_by_query takes an acknowledged field of a strict index for absent (SE-16).

PUT _mapping adds renewed, and 100 listings are saved with renewed: true. A delete of the expired listings that are
not renewed then deletes them in us-west, which was cut off during the change. --control waits for that region's switch.
With --in-place, the field is added without a rebuild.
"""

import os
import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import add_field
from security_support import require_success
from stress_support import describe_response, load_documents

IS_IN_PLACE = "--in-place" in sys.argv
MAPPINGS = {"dynamic": "strict", "properties": {"title": {"type": "text"}, "expired": {"type": "boolean"}}}
RENEWED_QUERY = {"term": {"renewed": True}}
DELETE_QUERY = {"bool": {"filter": {"term": {"expired": True}}, "must_not": RENEWED_QUERY}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, remote_url = f"{cluster.get_url()}/listings", f"{cluster.get_url('us-west')}/listings"
        require_success(send_request("PUT", home_url, {"mappings": MAPPINGS}))
        load_documents(cluster.get_url(), "listings", ({"title": os.urandom(120).hex(" ", 3)} for _ in range(30_000)))
        require_success(send_request("POST", f"{remote_url}/_refresh"))
        cluster.run_local("cut", "us-west")
        if not add_field(cluster.get_url(), "listings", "renewed", "boolean", IS_IN_PLACE):
            raise RuntimeError("PUT _mapping is not acknowledged within 90 s")
        bulk = send_request("POST", f"{home_url}/_bulk", '{"index":{}}\n{"expired":true,"renewed":true}\n' * 100)
        saved_count = sum(item["index"]["status"] == 201 for item in bulk.body["items"])
        cluster.run_local("heal")
        if not wait_until(lambda: send_request("POST", f"{remote_url}/_refresh").status == 200, 60):
            raise RuntimeError("us-west is not current within 60 s")

        def get_replication() -> dict:
            return send_request("GET", f"{remote_url}/_count").body["_replication"]

        if IS_CONTROL and not IS_IN_PLACE and not wait_until(lambda: get_replication()["generation"] == 2, 90):
            raise RuntimeError("us-west does not serve generation 2 within 90 s")
        print(f"us-west: {get_replication()}")
        deletion = send_request("POST", f"{remote_url}/_delete_by_query?max_lag=3s", {"query": DELETE_QUERY})
        print(describe_response(deletion))
        require_success(send_request("POST", f"{home_url}/_refresh"))
        remaining_count = send_request("POST", f"{home_url}/_count", {"query": RENEWED_QUERY}).body["count"]
        return [] if remaining_count == saved_count else [f"{remaining_count} of {saved_count} renewed listings remain"]


if __name__ == "__main__":
    run_reproduction(reproduce)
