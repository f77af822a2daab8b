#!/usr/bin/env python3
"""A rebuild that stops indexing a field's values needs no confirmation, so must_not on the field excludes nothing.

It lowers ignore_above, removes null_value, or makes the values malformed under ignore_malformed. --control sets
index: false too, which needs confirm_field_changes.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from security_support import require_success
from stress_support import load_documents

# By index name: the value, and the field's definitions before and after the rebuild.
CASES = {
    "ignore_above": ("banned", {"type": "keyword"}, {"type": "keyword", "ignore_above": 0}),
    "null_value": (None, {"type": "keyword", "null_value": "banned"}, {"type": "keyword"}),
    "format": ("2020-01-02", {"type": "date"}, {"type": "date", "format": "dd.MM.yyyy", "ignore_malformed": True}),
    "coerce": ("7", {"type": "long"}, {"type": "long", "coerce": False, "ignore_malformed": True}),
}


def rebuild_field(url: str, index: str) -> str:
    """Returns a violation if the rebuild is accepted, and the field no longer exists."""
    value, before, after = CASES[index]
    require_success(send_request("PUT", f"{url}/{index}", {"mappings": {"properties": {"f": before}}}))
    load_documents(url, index, [{"f": value}])
    mappings = {"properties": {"f": {**after, "index": not IS_CONTROL}}}
    rebuild = send_request("POST", f"{url}/{index}/_rebuild", {"mappings": mappings})
    if rebuild.status == 400 and "confirm_field_changes" in rebuild.body["error"]["reason"]:
        return ""
    if rebuild.status != 202:
        raise RuntimeError(f"cannot rebuild index={index}: {rebuild.body}")

    def count_documents() -> dict:
        return send_request("POST", f"{url}/{index}/_count", {"query": {"exists": {"field": "f"}}}).body

    if not wait_until(lambda: count_documents()["_replication"]["generation"] == 2, 60):
        raise RuntimeError(f"index={index} does not serve generation 2 within 60 s")
    return "" if count_documents()["count"] == 1 else f"{index}: an unconfirmed rebuild emptied the field"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        return [violation for index in CASES if (violation := rebuild_field(cluster.get_url(), index))]


if __name__ == "__main__":
    run_reproduction(reproduce)
