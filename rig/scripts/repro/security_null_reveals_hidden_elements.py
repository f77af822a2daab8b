#!/usr/bin/env python3
"""A remainder of 1631: the status of an update tells a `write` key whether a document has a hidden member.

Each case has two documents that `read` gets alike. Expected: equal statuses. --control stores the member in both.
"""

from typing import NamedTuple

from access_support import SecureClient, create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction


class Case(NamedTuple):
    index_name: str
    mappings: dict
    sources: tuple[dict, dict]
    update_bodies: list[dict]


CASES = [
    Case(
        "cleared",
        {"_source": {"excludes": ["bids.limit"]}},
        ({"price": 1, "bids": [{"limit": 7}]}, {"price": 1, "bids": []}),
        [{"doc": {"bids.probe": 1}}, {"doc": {"bids": None, "price": 2}}],
    ),
    Case(
        "included",
        {"_source": {"includes": ["price", "bids.state"]}},
        ({"price": 1, "bids": [{"limit": 7}]}, {"price": 1, "bids": []}),
        [{"script": "ctx._source.bids.state = 'open'"}],
    ),
    Case(
        "nested",
        {"_source": {"excludes": ["bids.limit"]}, "properties": {"bids": {"type": "nested"}}},
        ({"price": 1, "bids": {"limit": 7}}, {"price": 1, "bids": {}}),
        [{"doc": {"bids.limit": 0}}],
    ),
]


def check_case(case: Case, admin: SecureClient, writer: SecureClient, reader: SecureClient) -> list[str]:
    admin.require_success("PUT", f"/{case.index_name}", {"mappings": case.mappings})
    sources, statuses = [], []
    for source in (case.sources[0],) * 2 if IS_CONTROL else case.sources:
        admin.require_success("PUT", f"/{case.index_name}/_doc/1?refresh=true", source)
        sources.append(reader.require_success("GET", f"/{case.index_name}/_doc/1")["_source"])
        path = f"/{case.index_name}/_update/1"
        statuses.append([writer.send_request("POST", path, body).status for body in case.update_bodies])
    if sources[0] != sources[1]:
        raise RuntimeError(f"expected equal visible sources in [{case.index_name}], got {sources}")
    return [] if statuses[0] == statuses[1] else [f"[{case.index_name}]: {statuses} for documents read as {sources[0]}"]


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster:
        clients = [create_client(cluster, role) for role in ("admin", "write", "read")]
        return [violation for case in CASES for violation in check_case(case, *clients)]


if __name__ == "__main__":
    run_reproduction(reproduce)
