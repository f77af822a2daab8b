"""A spare log node must be able to take over a vote after its region has lost power (ZN-07, ZN-09, FT-16).

us-east-4 is lost, returns with an empty disk, and is a spare. The region loses power, and returns to green. Each log node has then
continued its Raft term at its wall clock. The script repeats that until the spare was the last to do so, with equal clocks.
Expected: a drain of the member us-east-1 then admits the spare, and ends within 60 s. --control omits the power loss.
With --own-disk, us-east-4 returns with its own disk.
"""

import re
import sys
import time

from consensus_support import (
    EAST,
    create_listing_index,
    get_port_options,
    is_green,
    list_gateways,
    read_node_list,
    reboot_nodes,
    replace_disk,
    set_replace_after,
    wait_for_write,
)
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import require_condition
from operator_support import LOG_NODES, get_health, kill_nodes, log_step, run_membership_command, start_nodes

SPARE, DRAINED_NODE = "us-east-4", "us-east-1"
MAX_POWER_LOSS_COUNT = 15


def read_highest_term(cluster: Cluster, nodes: list[str]) -> int:
    pattern = r"(?:resumes with VoteLowerBounds\[term=|leading term )(\d+)"
    return max(int(term) for node in nodes for term in ["0", *re.findall(pattern, cluster.read_log(node))])


def reproduce() -> list[str]:
    with Cluster("--regions", 1, *get_port_options()) as cluster:
        urls = [url for _, url in list_gateways(cluster)]
        get_node = lambda name: read_node_list(urls)["nodes"].get(name, {})
        create_listing_index(urls[0])
        cluster.run_local("add", SPARE, "--region", EAST, "--roles", "log,relay")
        run_membership_command(cluster, "add", SPARE)
        require_condition(wait_until(lambda: "has recovered at" in cluster.read_log(SPARE), 60), f"{SPARE} is a member")
        set_replace_after(urls[0], "2s")
        kill_nodes(cluster, [SPARE])
        require_condition(wait_until(lambda: get_node(SPARE).get("spare_log_node"), 60), f"{SPARE} is a spare")
        set_replace_after(urls[0], "5m")
        replace_disk(cluster, SPARE, "reboot" if "--own-disk" in sys.argv else "empty")
        start_nodes(cluster, [SPARE])
        require_condition(wait_until(lambda: "is a spare" in cluster.read_log(SPARE), 60), f"{SPARE} has returned")
        for number in range(0 if IS_CONTROL else MAX_POWER_LOSS_COUNT):
            reboot_nodes(cluster, [*LOG_NODES, SPARE])
            start_nodes(cluster, [*LOG_NODES, SPARE])
            require_condition(
                wait_for_write(urls, 60) and wait_until(lambda: is_green(urls), 60), "the region is green"
            )
            excess = read_highest_term(cluster, [SPARE]) - read_highest_term(cluster, LOG_NODES)
            log_step(f"after power loss {number + 1}, the spare's term minus the leader's is {excess}")
            if excess > 0:
                break
        require_condition(wait_until(lambda: get_node(SPARE).get("lost") is False, 30), f"{SPARE} is not lost")
        time.sleep(2)
        result = run_membership_command(cluster, "drain", DRAINED_NODE, "--timeout", "60s", check=False)
        if result.returncode == 0:
            return []
        return [
            f"after 60 s the drain of {DRAINED_NODE} waits for: {get_node(DRAINED_NODE).get('drain_blocker')};"
            f" health is {get_health(urls[0]).get('problems')}, although every node runs"
        ]


run_reproduction(reproduce)
