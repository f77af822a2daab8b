"""A `DELETE /index` that got 503 is executed after its `timeout`, and deletes a newer index with its saved writes (WR-01, WR-04).

The client repeats the failed delete, creates the index again and loads it. Meanwhile the first request waits:
  default: in the TCP connection from its gateway to the leader, while that gateway is cut off for 2.5 s;
  --routed: for 40 s in a paused relay of the region through which its gateway reaches home. This variant needs no root.
The control has the same faults, and sends a document delete instead of the first index delete.
"""

import re
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    create_index,
    get_reason,
    get_region_status,
    list_nodes,
    load_documents,
    require_condition,
    require_status,
    send_signal,
    wait_for_watermark,
)
from partition_support import ALL_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

DOCUMENT_COUNT = 100


def send_failing_delete(url: str, timeout_ms: int) -> None:
    path = "/listings/_doc/1" if IS_CONTROL else "/listings"
    response = require_status(send_request("DELETE", f"{url}{path}?timeout={timeout_ms}ms"), 503, 504)
    print(f"DELETE {path} got {response.status}: {get_reason(response)}")
    time.sleep(timeout_ms / 1000)


def recreate_index(url: str) -> None:
    require_status(send_request("DELETE", f"{url}/listings"), 200, 404)
    create_index(url, "listings")
    wait_for_watermark(url, "listings", load_documents(url, "listings", DOCUMENT_COUNT))


def check_documents(url: str, request_time: float) -> list[str]:
    def find_loss() -> str | None:
        response = send_request("GET", f"{url}/listings/_count")
        is_lost = response.status == 404 or (response.status == 200 and response.body["count"] != DOCUMENT_COUNT)
        return f"{response.status} {get_reason(response)}" if is_lost else None

    loss = wait_until(find_loss, 10)
    return (
        [
            f"{DOCUMENT_COUNT} writes were saved after the failed delete's timeout; {time.monotonic() - request_time:.1f} s "
            f"after that request, _count got {loss}"
        ]
        if loss
        else []
    )


def reproduce_with_cut() -> list[str]:
    with PartitionedCluster(create_nodes("east", ALL_ROLES)) as cluster:
        for node in cluster.list_nodes():
            recreate_index(cluster.get_url(node))
        leader = cluster.wait_for_leader()
        follower, other_follower = (node for node in cluster.list_nodes() if node != leader)
        cluster.cut_links([follower], [leader, other_follower])
        request_time = time.monotonic()
        send_failing_delete(cluster.get_url(follower), 500)
        recreate_index(cluster.get_url(other_follower))
        time.sleep(max(0, request_time + 2.5 - time.monotonic()))
        cluster.heal_links()
        if (cut_seconds := time.monotonic() - request_time) > 3:
            raise RuntimeError(
                f"the cut lasted {cut_seconds:.1f} s, past TCP's last retransmission before the connection is closed"
            )
        return check_documents(cluster.get_url(other_follower), request_time)


def reproduce_with_paused_relay() -> list[str]:
    with Cluster("--regions", 3, "--rtt", "80ms") as cluster:
        recreate_index(cluster.get_url())
        cluster.run_local("cut", "eu", "us-east")
        require_condition(
            lambda: get_region_status(cluster, "eu").get("parent") == "us-west", 30, "eu's route through us-west"
        )
        require_status(send_request("PUT", f"{cluster.get_url('eu')}/listings/_doc/0", {"price": 0}), 200)
        relay = next(
            node
            for node in list_nodes(cluster, "us-west", "relay")
            if re.findall(r"receiving from (\w+)", cluster.read_log(node))[-1:] == ["log"]
        )
        send_signal(cluster, relay, signal.SIGSTOP)
        try:
            request_time = time.monotonic()
            send_failing_delete(cluster.get_url("eu"), 1000)
            recreate_index(cluster.get_url())
            time.sleep(max(0, request_time + 40 - time.monotonic()))
        finally:
            send_signal(cluster, relay, signal.SIGCONT)
        return check_documents(cluster.get_url(), request_time)


if "--routed" in sys.argv:
    run_reproduction(reproduce_with_paused_relay)
enter_network_namespace()
run_reproduction(reproduce_with_cut)
