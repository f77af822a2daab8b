"""CL-01: the high-level client 2.19.3 can neither create a document nor update one conditionally. The script sends its requests.

For opType CREATE the client sends version -4 (Versions.MATCH_DELETED). --control omits that version and stored_fields,
and has the conditions only in the URL or the action line.
"""

import json

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import create_index, refresh_region, write_bulk


def format_lines(*values: dict) -> str:
    return "".join(json.dumps(value) + "\n" for value in values)


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {}, {"properties": {"price": {"type": "long"}}})
        results = write_bulk(url, "listings", {"1": {"price": 1}, "2": {"price": 1}})
        refresh_region(url)
        single_condition, bulk_condition = ({"if_seq_no": item["_seq_no"], "if_primary_term": 1} for item in results)
        source, update = {"price": 2}, {"doc": {"price": 2}}
        requests = {
            "index with opType CREATE": ("PUT", "_create/3" + ("" if IS_CONTROL else "?version=-4"), source),
            "bulk with opType CREATE": (
                "POST",
                "_bulk",
                format_lines({"create": {"_id": "4", **({} if IS_CONTROL else {"version": -4})}}, source),
            ),
            "update with setIfSeqNo": (
                "POST",
                "_update/1" + (f"?if_seq_no={single_condition['if_seq_no']}&if_primary_term=1" if IS_CONTROL else ""),
                update if IS_CONTROL else update | single_condition,
            ),
            "bulk update with setIfSeqNo": (
                "POST",
                "_bulk",
                format_lines(
                    {"update": {"_id": "2", **bulk_condition}}, update if IS_CONTROL else update | bulk_condition
                ),
            ),
            "exists": ("HEAD", "_doc/1?_source=false" + ("" if IS_CONTROL else "&stored_fields=_none_"), None),
        }
        violations = []
        for name, (method, path, body) in requests.items():
            response = send_request(method, f"{url}/listings/{path}", body)
            if response.status not in (200, 201) or (path == "_bulk" and response.body["errors"]):
                violations.append(f"{name} gets {response.status}: {str(response.body)[:260]}")
        return violations


run_reproduction(reproduce)
