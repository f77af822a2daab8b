#!/usr/bin/env python3
"""A replay of unversioned partial updates ends with outdated content if one of them does not fit the later document.

Expected: the state [sold] after the replay. --control gives each update an external version.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request

PATCHES = [{"state": "open"}, {"state": "sold", "location": {"lat": 3}}, {"location": None}]


def send_feed(index_url: str) -> list[int]:
    statuses = []
    for version, patch in enumerate(PATCHES, start=1):
        condition = f"&version={version}&version_type=external" if IS_CONTROL else ""
        statuses.append(send_request("POST", f"{index_url}/_update/1?refresh=true{condition}", {"doc": patch}).status)
    return statuses


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        index_url = f"{cluster.get_url()}/listings"
        send_request("PUT", index_url, {"mappings": {"properties": {"location": {"type": "geo_point"}}}})
        send_request("PUT", f"{index_url}/_doc/1", {"state": "draft", "location": {"lat": 1, "lon": 2}})
        if (statuses := send_feed(index_url)) != [200] * len(PATCHES):
            raise RuntimeError(f"expected status 200 for each update of the first pass, got {statuses}")
        statuses = send_feed(index_url)
        state = send_request("GET", f"{index_url}/_doc/1").body["_source"]["state"]
        return [] if state == "sold" else [f"the replay got {statuses}; expected the state [sold], got [{state}]"]


run_reproduction(reproduce)
