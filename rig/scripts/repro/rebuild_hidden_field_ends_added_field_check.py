#!/usr/bin/env python3
"""A gap between the fixes of 223 and 230: a later rebuild that hides a field ends the 412 for an earlier added field.

A search with must_not on that field then returns a document that has it. With --control, the later rebuild hides nothing.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import index_documents, require_status, wait_for_rebuild_state

QUERY = {"query": {"bool": {"must_not": {"term": {"banned": "yes"}}}}}


def create_mappings(*names: str) -> dict:
    return {"dynamic": "strict", "properties": {name: {"type": "keyword"} for name in names}}


def switch_home_region(url: str, index: str, mappings: dict) -> None:
    rebuild_url = f"{url}/{index}/_rebuild"
    require_status(send_request("POST", rebuild_url, {"cutover": "manual", "mappings": mappings}), 202)
    require_status(send_request("POST", f"{rebuild_url}/_cutover?region=us-east"), 200)
    wait_for_rebuild_state(url, index, "active", "us-east")
    require_status(send_request("DELETE", f"{rebuild_url}/_previous"), 200)


def check_index(cluster: Cluster, index: str, hides_field: bool) -> list[str]:
    url, region_url = cluster.get_url(), cluster.get_url("us-west")
    require_status(send_request("PUT", f"{url}/{index}", {"mappings": create_mappings("title")}), 200)
    switch_home_region(url, index, create_mappings("title", "banned"))
    index_documents(region_url, index, [("1", {"banned": "yes"})])
    require_status(send_request("POST", f"{region_url}/{index}/_count", QUERY), 412)
    source_filter = {"_source": {"excludes": ["phone"]}} if hides_field else {}
    switch_home_region(url, index, {**create_mappings("title", "banned", "phone"), **source_filter})
    require_status(send_request("POST", f"{region_url}/{index}/_refresh"), 200)
    body = require_status(send_request("POST", f"{region_url}/{index}/_count", QUERY), 200, 412)
    return [f"must_not banned matches the banned listing in us-west: {body}"] if body.get("count") else []


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        return check_index(cluster, "listings", not IS_CONTROL)


if __name__ == "__main__":
    run_reproduction(reproduce)
