#!/usr/bin/env python3
"""The last nodes are upgraded while their region is cut off. After the heal, a client waits until that region's health has
`cluster_version` "0.5", and then reads the change feed through the same gateway.

Expected: the feed answers, or gets a retryable status; docs/deployment.md#upgrades allows a 400 only until that version is
shown. TIDEMARK_PREVIOUS_HOME (0.3.0) is a built checkout. --control waits 5 s before the read.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import harness
from operator_support import run_parallel
from upgrade_mixed_support import MixedCluster

HOME, REMOTE = "us-east-2", "us-west-2"


def reproduce() -> list[str]:
    with MixedCluster("--regions", 2, "--rtt", "200ms..200ms") as cluster:
        cluster.require_success(REMOTE, "PUT", "/listings")
        cluster.run_local("cut", "us-west")
        run_parallel(lambda node: cluster.upgrade_node(node, awaits_green=False), cluster.list_nodes())
        cluster.require_green(HOME)
        assert harness.wait_until(lambda: cluster.send_request(REMOTE, "GET", "/listings/_count").status == 200, 60)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(cluster.run_local, "heal")
            assert harness.wait_until(lambda: cluster.get_cluster_version(REMOTE) == "0.5", 60, interval=0.005)
            time.sleep(5 if harness.IS_CONTROL else 0)
            response = cluster.send_request(REMOTE, "GET", "/listings/_changes")
        return (
            [f"health has cluster_version 0.4, but the feed gets 400: {response.body['error']['reason']}"]
            if response.status == 400
            else []
        )


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
