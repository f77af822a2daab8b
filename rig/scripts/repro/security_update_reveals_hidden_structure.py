#!/usr/bin/env python3
"""A `write` key tells apart small documents that the role `read` gets with the same source.

Expected: the same results for both documents of each pair. --control stores the same hidden values in both.
With --whitespace, it checks instead that a price change of such a key is an attribute update, and --control uses `admin`.
"""

import sys

from access_support import SecureClient, create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction

MAPPINGS = {"_source": {"excludes": ["buyer", "bids.limit"]}, "properties": {"price": {"type": "long"}}}


def update_document(client: SecureClient, body: dict) -> int:
    return client.send_request("POST", "/listings/_update/1", body).status


def find_longest_padding(writer: SecureClient) -> int:
    accepted_length, refused_length = 0, 1 << 20
    while refused_length - accepted_length > 1:
        length = (accepted_length + refused_length) // 2
        if update_document(writer, {"doc": {"padding": "x" * length}}) == 200:
            accepted_length = length
        else:
            refused_length = length
    return accepted_length


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster:
        admin, writer, reader = (create_client(cluster, role) for role in ("admin", "write", "read"))
        admin.require_success("PUT", "/listings", {"mappings": MAPPINGS})
        if "--whitespace" in sys.argv:
            writer.require_success("PUT", "/listings/_doc/1?refresh=true", {"price": 0, "tags": ["a", "b"]})
            sort_values = []
            for price in (0, 1):
                body = {"doc": {"price": price, "tags": ["a", "b"]}}
                (admin if IS_CONTROL else writer).require_success("POST", "/listings/_update/1?refresh=true", body)
                hits = reader.require_success("POST", "/listings/_search", {"sort": "_doc"})["hits"]["hits"]
                sort_values.append(hits[0]["sort"])
            return [] if sort_values[0] == sort_values[1] else [f"a price change moved _doc: {sort_values}"]
        probes = {
            "status of an assignment to a new object": (
                [{}, {"buyer.email": "anna"}],
                lambda: update_document(writer, {"script": "ctx._source.probe.a = 1"}),
            ),
            "longest padding": (
                [{"bids": [{"limit": 7}] * count} for count in (2, 5)],
                lambda: find_longest_padding(writer),
            ),
        }
        violations = []
        for name, (documents, run_probe) in probes.items():
            sources, results = [], []
            for document in [documents[0]] * 2 if IS_CONTROL else documents:
                admin.require_success("PUT", "/listings/_doc/1?refresh=true", {"price": 1, **document})
                sources.append(reader.require_success("GET", "/listings/_doc/1")["_source"])
                results.append(run_probe())
            if sources[0] == sources[1] and results[0] != results[1]:
                violations.append(f"{name}: {results} for {documents}, which both read as {sources[0]}")
        return violations


run_reproduction(reproduce)
