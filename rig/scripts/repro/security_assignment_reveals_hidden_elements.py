#!/usr/bin/env python3
"""A `write` key learns whether an array has elements whose members are all hidden, although `read` gets `[]` either way.

Expected: one status of `ctx._source.bids.probe = 1` for both documents. --control stores a hidden bid in both.
"""

from access_support import create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction

HIDDEN_BIDS = [{"limit": 7}]


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster:
        admin, writer, reader = (create_client(cluster, role) for role in ("admin", "write", "read"))
        admin.require_success("PUT", "/listings", {"mappings": {"_source": {"excludes": ["bids.limit"]}}})
        sources, statuses = [], []
        for bids in (HIDDEN_BIDS, HIDDEN_BIDS if IS_CONTROL else []):
            admin.require_success("PUT", "/listings/_doc/1?refresh=true", {"price": 1, "bids": bids})
            sources.append(reader.require_success("GET", "/listings/_doc/1")["_source"])
            body = {"script": "ctx._source.bids.probe = 1"}
            statuses.append(writer.send_request("POST", "/listings/_update/1", body).status)
        if sources[0] != sources[1]:
            raise RuntimeError(f"expected equal visible sources, got {sources}")
        return [] if statuses[0] == statuses[1] else [f"{statuses} for two documents that read as {sources[0]}"]


run_reproduction(reproduce)
