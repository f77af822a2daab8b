#!/usr/bin/env python3
"""UP-02, WR-27: after the upgrade from 0.4.0, a replayed feed revives a deleted listing, which 0.4.0 kept deleted.

The index has `allow_recreate: always`. A feed sends an upsert and a delete with external version 101, and repeats both.
Expected: the id ends deleted, by the rule of 0.4.0 (201, 200) or that of 0.5.0 (410, 409). Got: 201 and 409, so it is live.
The ids are replayed with a leader of 0.5.0 at cluster version 0.4, and then at cluster version 0.5.
TIDEMARK_PREVIOUS_HOME (0.4.0) is a built checkout. --control upgrades no node.
"""

import os

from harness import IS_CONTROL, run_reproduction, wait_until
from upgrade_mixed_support import MixedCluster

GATEWAY = "us-east-2"


def send_feed(cluster: MixedCluster, document_id: str) -> list[int]:
    lines = [
        {"update": {"_id": document_id}},
        {"doc": {"state": "open"}, "doc_as_upsert": True},
        {"delete": {"_id": document_id, "version": 101, "version_type": "external"}},
    ]
    return [item["status"] for item in cluster.send_bulk(GATEWAY, "listings", lines, "?refresh=true")]


def check_replay(cluster: MixedCluster, document_id: str) -> list[str]:
    statuses = send_feed(cluster, document_id)
    status = cluster.send_request(GATEWAY, "GET", f"/listings/_doc/{document_id}").status
    message = f"cluster_version {cluster.get_cluster_version(GATEWAY)}: the replay got {statuses}, and GET {status}"
    print(message, flush=True)
    if status not in (200, 404):
        raise RuntimeError(message)
    return [message] if status == 200 else []


def reproduce() -> list[str]:
    port_options = ["--first-port", os.environ["TIDEMARK_FIRST_PORT"]] if "TIDEMARK_FIRST_PORT" in os.environ else []
    with MixedCluster("--regions", 1, *port_options) as cluster:
        cluster.require_success(GATEWAY, "PUT", "/listings", {"settings": {"allow_recreate": "always"}})
        for document_id in ("during", "after"):
            if (statuses := send_feed(cluster, document_id)) != [201, 200]:
                raise RuntimeError(f"the first delivery got {statuses}, expected [201, 200]")
        if IS_CONTROL:
            return check_replay(cluster, "during") + check_replay(cluster, "after")

        cluster.upgrade_node("us-east-2")
        cluster.upgrade_node("us-east-3")
        # The last node stops for its upgrade, so the leader has 0.5.0.
        cluster.run_local("stop", "us-east-1")
        if not wait_until(lambda: cluster.find_leader(GATEWAY) in ("us-east-2", "us-east-3"), 60):
            raise RuntimeError("no upgraded node became the leader")
        violations = check_replay(cluster, "during")
        cluster.start_node("us-east-1", upgraded=True)
        if not wait_until(lambda: cluster.get_cluster_version(GATEWAY) == "0.5", 60):
            raise RuntimeError("cluster_version did not become 0.5")
        return violations + check_replay(cluster, "after")


run_reproduction(reproduce)
