#!/usr/bin/env python3
"""A cut-off region that loses power while a relay is being replaced serves nothing (I5, FT-16; simulation seed 2000703633).

us-west has a fourth relay. A voting relay is drained, and the fourth is paused once the leader has given it the vote, before that
catalog has crossed the link. The region keeps serving. It is then cut off, every node is killed and loses its acknowledgement
marker, and all start again with intact disks.

Expected: the region serves at or after its last watermark within 60 s. --control lets the fourth relay vote first.
"""

import os
import signal
import time

from harness import IS_CONTROL, Cluster, run_cli, run_reproduction, send_request, wait_until
from library_support import (
    delete_ack_marker,
    describe_response,
    log_step,
    require_condition,
    start_nodes,
    wait_for_green,
)
from storage_support import INDEX, build_up_options, create_listing_index

SPARE = "us-west-4"
NODES = ["us-west-1", "us-west-2", "us-west-3", SPARE]


def read_watermark(url: str) -> int | None:
    response = send_request("GET", f"{url}/{INDEX}/_doc/1", timeout=10)
    return response.body["_replication"]["watermark"] if response.status == 200 else None


def is_voting(url: str, node: str) -> bool:
    nodes = send_request("GET", f"{url}/_cluster/nodes").body["nodes"]
    status = nodes[node] if isinstance(nodes, dict) else next(entry for entry in nodes if entry["name"] == node)
    return status["voting_relay"]


def reproduce() -> list[str]:
    with Cluster(*build_up_options("--regions", 2, "--rtt", "500ms..500ms")) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_listing_index(home_url, {"price": {"type": "long"}}, replica_count=2)
        send_request("PUT", f"{url}/{INDEX}/_doc/1?refresh=true", {"price": 1})
        cluster.run_local("add", SPARE, "--region", "us-west", "--roles", "relay,index")
        run_cli("cluster", "add", SPARE, "--config", cluster.directory / "cluster.yaml", "--url", home_url)
        require_condition(wait_for_green(url), "us-west is green")
        time.sleep(3)
        spare_pid = cluster.get_pid(SPARE)
        send_request("POST", f"{home_url}/_cluster/nodes/us-west-1/_drain")
        require_condition(wait_until(lambda: is_voting(home_url, SPARE), 30, 0.005), f"the leader gives {SPARE} a vote")
        if not IS_CONTROL:
            os.kill(spare_pid, signal.SIGSTOP)
        time.sleep(1.5)
        cluster.run_local("cut", "us-west")
        watermark = require_condition(read_watermark(url), "us-west serves while it is cut off")
        log_step(f"us-west serves watermark {watermark}")
        pids = [cluster.get_pid(node) for node in NODES]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(1)
        for node in NODES:
            delete_ack_marker(cluster, node)
        start_nodes(cluster, NODES)
        if wait_until(lambda: (read_watermark(url) or 0) >= watermark, 60):
            log_step("us-west serves again")
            return []
        refusal = describe_response(send_request("GET", f"{url}/{INDEX}/_doc/1"))
        cluster.run_local("heal")
        log_step(f"after the heal, the watermark is {wait_until(lambda: read_watermark(url), 30)}")
        return [f"60 s after the restart of all nodes, us-west answers {refusal}"]


run_reproduction(reproduce)
