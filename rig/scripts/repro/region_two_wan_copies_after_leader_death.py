"""After the leader's death, two relays of a region pull the stream over its one link (BR-02, FT-11).

A relay other than the first pulls the WAN copy, as after earlier failovers, and a burst has queued on the link when the leader is killed.
Expected: no other relay of the region subscribes to a log node. The control omits the burst.
"""

import re
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_bulk_body,
    create_index,
    list_nodes,
    require_condition,
    send_signal,
    wait_for_green,
)

REGION = "us-west"
ROUND_COUNT = 6


def list_parent_roles(cluster: Cluster, relay: str) -> list[str]:
    return re.findall(r"receiving from (\w+)", cluster.read_log(relay))


def reproduce() -> list[str]:
    violations = []
    with Cluster(
        "--regions", 2, "--rtt", "250ms", "--bandwidth", "8mbit", "--reorder", 0.1, "--duplicate", 0.1
    ) as cluster:
        create_index(cluster.get_url(REGION), "listings")
        relays = list_nodes(cluster, REGION, "relay")
        with PeriodicRequests(
            lambda i: send_request(
                "POST", f"{cluster.get_url(gateway_index=i % 2)}/listings/_bulk", create_bulk_body(range(10), 4000)
            ),
            0.1,
        ):
            for number in range(ROUND_COUNT):
                while list_parent_roles(cluster, relays[0])[-1] == "log":
                    send_signal(cluster, relays[0], signal.SIGSTOP)
                    time.sleep(2)
                    send_signal(cluster, relays[0], signal.SIGCONT)
                    time.sleep(4)
                leader = require_condition(cluster.get_leader, 30, "a leader")
                offsets = {relay: len(list_parent_roles(cluster, relay)) for relay in relays}
                if not IS_CONTROL:
                    send_request("POST", f"{cluster.get_url()}/listings/_bulk", create_bulk_body(range(200), 6000))
                time.sleep(0.3 + 0.15 * number)
                send_signal(cluster, leader, signal.SIGKILL)
                time.sleep(6)
                subscribers = [
                    relay for relay in relays if "log" in list_parent_roles(cluster, relay)[offsets[relay] :]
                ]
                print(f"after the death of {leader}, {subscribers} subscribed to a log node")
                if len(subscribers) > 1:
                    violations.append(f"in round {number}, {subscribers} each pulled the WAN copy")
                cluster.run_local("start", leader)
                wait_for_green(cluster.get_url())
    return violations


run_reproduction(reproduce)
