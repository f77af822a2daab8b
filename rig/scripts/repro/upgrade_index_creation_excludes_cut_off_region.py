#!/usr/bin/env python3
"""A region of 0.3.0 is cut off while home is upgraded. The only index is then deleted and created again, as for a reload.

Expected: the disconnected members keep `cluster_version` at "0.3" (docs/deployment.md#upgrades), so the region catches up
after the heal. TIDEMARK_PREVIOUS_HOME (0.3.0) is a built checkout. --control keeps a second index.
"""

import harness
from upgrade_mixed_support import MixedCluster

HOME, REMOTE = "us-east-2", "us-west-2"


def reproduce() -> list[str]:
    with MixedCluster("--regions", 2, "--rtt", "20ms..20ms") as cluster:
        cluster.require_success(HOME, "PUT", "/listings")
        if harness.IS_CONTROL:
            cluster.require_success(HOME, "PUT", "/other")
        cluster.require_success(REMOTE, "PUT", "/listings/_doc/sold?refresh=true", {})
        cluster.run_local("cut", "us-west")
        for node in cluster.list_nodes("us-east"):
            cluster.upgrade_node(node)
        print("upgrade_awaits:", cluster.require_success(HOME, "GET", "/_cluster/nodes").get("upgrade_awaits"))
        cluster.require_success(HOME, "DELETE", "/listings")
        cluster.require_success(HOME, "PUT", "/listings")
        cluster.require_success(HOME, "PUT", "/listings/_doc/new?refresh=true", {})
        version = cluster.get_cluster_version(HOME)
        cluster.run_local("heal")

        def list_remote_ids() -> list[str]:
            response = cluster.send_request(REMOTE, "GET", "/listings/_search")
            return [hit["_id"] for hit in response.body["hits"]["hits"]] if response.status == 200 else []

        violations = []
        if version != "0.3":
            violations.append(f"cluster_version is {version}, although every node of us-west runs 0.3.0")
        if not harness.wait_until(lambda: list_remote_ids() == ["new"], 30):
            write = cluster.send_request(REMOTE, "PUT", "/listings/_doc/remote", {})
            violations.append(
                f"30 s after the heal, us-west returns {list_remote_ids()}, expected ['new']; a write there gets {write.status}"
            )
        return violations


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
