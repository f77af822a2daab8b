#!/usr/bin/env python3
"""A replay of unversioned partial updates ends with outdated content if one of them does not fit the later document.

Expected: the replay changes no confirmed state. The update that does not fit exceeds limits.max_document_bytes.
With --partial-point it has a part of a geo point, and with --cleared-object it assigns inside a cleared object.
--control gives each update an external version.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request

LONG_TEXT = "x" * 600_000


def list_bodies() -> list[dict]:
    if "--partial-point" in sys.argv:
        bodies = [{"doc": {"state": "sold", "location": {"lat": 3}}}, {"doc": {"location": None}}]
    elif "--cleared-object" in sys.argv:
        bodies = [{"script": "ctx._source.state = 'sold'; ctx._source.sale.buyer = 'anna'"}, {"doc": {"sale": None}}]
    else:
        bodies = [{"doc": {"state": "sold", "note": LONG_TEXT}}, {"doc": {"note": None, "description": LONG_TEXT}}]
    return [{"doc": {"state": "open"}}, *bodies]


def send_feed(index_url: str) -> list[int]:
    statuses = []
    for version, body in enumerate(list_bodies(), start=1):
        condition = f"&version={version}&version_type=external" if IS_CONTROL else ""
        statuses.append(send_request("POST", f"{index_url}/_update/1?refresh=true{condition}", body).status)
    return statuses


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        index_url = f"{cluster.get_url()}/listings"
        send_request("PUT", index_url, {"mappings": {"properties": {"location": {"type": "geo_point"}}}})
        send_request("PUT", f"{index_url}/_doc/1", {"state": "draft", "sale": {}, "location": {"lat": 1, "lon": 2}})
        statuses = send_feed(index_url)
        if statuses != [200, 200, 200] and not ("--partial-point" in sys.argv and statuses == [200, 400, 200]):
            raise RuntimeError(f"unexpected statuses of the first pass: {statuses}")
        expected_state = "sold" if statuses[1] == 200 else "open"
        statuses = send_feed(index_url)
        state = send_request("GET", f"{index_url}/_doc/1").body["_source"]["state"]
        if state == expected_state:
            return []
        return [f"the replay got {statuses}; expected the state [{expected_state}], got [{state}]"]


run_reproduction(reproduce)
