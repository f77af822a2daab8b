#!/usr/bin/env python3
"""After an upgrade from 0.3.0, the price of a document changes whose last write was a partial update under 0.3.0.

Expected: at cluster version 0.4 that is an attribute update, so the document keeps its `_doc` value and its position
among ties. TIDEMARK_PREVIOUS_HOME (0.3.0) is a built checkout. --control omits the update under 0.3.0.
"""

import harness
import upgrade_support


def reproduce() -> list[str]:
    with harness.Cluster("--regions", 1, cli=str(upgrade_support.get_previous_home() / "bin/tidemark")) as cluster:
        url = f"{cluster.get_url()}/listings"

        def send_write(method: str, path: str, body: dict) -> None:
            upgrade_support.require_status(harness.send_request(method, url + path, body), 200, 201)

        def list_hits() -> list:
            response = upgrade_support.require_status(
                harness.send_request("POST", f"{url}/_search", {"sort": "_doc"}), 200
            )
            return [(hit["_id"], hit["sort"]) for hit in response.body["hits"]["hits"]]

        send_write("PUT", "", {"mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "integer"}}}})
        send_write("PUT", "/_doc/first", {"title": "wool coat " * 50, "price": 10})
        if not harness.IS_CONTROL:
            send_write("POST", "/_update/first", {"doc": {"price": 11}})
        send_write("PUT", "/_doc/second?refresh=true", {"title": "wool coat " * 50, "price": 20})
        cluster.cli = harness.CLI
        for node in cluster.read_endpoints()["nodes"]:
            cluster.run_local("stop", node)
        for node in cluster.read_endpoints()["nodes"]:
            cluster.run_local("start", node)

        def is_upgraded() -> bool:
            health = harness.send_request("GET", f"{cluster.get_url()}/_cluster/health").body
            return isinstance(health, dict) and (health.get("status"), health.get("cluster_version")) == (
                "green",
                "0.6",
            )

        assert harness.wait_until(is_upgraded, 90)
        violations = []
        for price in (12, 13):
            hits_before = list_hits()
            send_write("POST", "/_update/first?refresh=true", {"doc": {"price": price}})
            if (hits_after := list_hits()) != hits_before:
                violations.append(
                    f"the update to price {price} changed the _doc order from {hits_before} to {hits_after}"
                )
        return violations


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
