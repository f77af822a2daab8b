"""A node whose disk has failed counts as dead, so its duties must move after placement.replace_after (FT-07, ZN-04 to ZN-07).

The region has a spare log node and leaf relay. The file system of us-east-1 is shut down, so that every access gets EIO. Needs root.
Expected: within 45 s, with placement.replace_after=3s, the spare has the votes and no replica is left on us-east-1. Writes and reads
then survive the death of us-east-2. --control kills us-east-1 instead.
"""

from consensus_support import (
    EAST,
    INDEX,
    create_listing_index,
    get_port_options,
    is_green,
    read_node_list,
    set_replace_after,
    wait_for_write,
)
from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from library_support import is_running, require_condition, start_cluster_on_volumes
from operator_support import get_health, kill_nodes, log_step, run_membership_command, start_nodes

FAILED_NODE, SPARE = "us-east-1", "us-east-4"
FIELDS = ("available", "lost", "voting_relay", "spare_log_node", "replica_count")


def reproduce() -> list[str]:
    with start_cluster_on_volumes([FAILED_NODE], "", "--regions", 1, *get_port_options(), size_mb=2048) as (
        cluster,
        volumes,
    ):
        urls = [cluster.get_url(gateway_index=1)]
        get_node = lambda name: read_node_list(urls)["nodes"].get(name, {})
        create_listing_index(urls[0], 3)
        cluster.run_local("add", SPARE, "--region", EAST, "--roles", "log,relay,index")
        run_membership_command(cluster, "add", SPARE)
        require_condition(wait_until(lambda: "has recovered at" in cluster.read_log(SPARE), 60), f"{SPARE} is a member")
        set_replace_after(urls[0], "3s")
        kill_nodes(cluster, [SPARE])
        require_condition(wait_until(lambda: get_node(SPARE).get("spare_log_node"), 60), f"{SPARE} is a spare")
        start_nodes(cluster, [SPARE])
        require_condition(
            wait_until(lambda: get_node(SPARE).get("lost") is False and is_green(urls), 60), "the region is green"
        )
        if IS_CONTROL:
            kill_nodes(cluster, [FAILED_NODE])
        else:
            volumes[FAILED_NODE].discard_unsynced_writes()
        has_moved = wait_until(
            lambda: wait_for_write(urls, 5) and get_node(FAILED_NODE).get("spare_log_node") and is_green(urls), 45, 0.5
        )
        state = {field: get_node(FAILED_NODE).get(field) for field in FIELDS}
        log_step(
            f"{FAILED_NODE}: running={is_running(cluster, FAILED_NODE)} {state}; health {get_health(urls[0]).get('problems')}"
        )
        violations = [] if has_moved else [f"45 s after the failure of its disk, {FAILED_NODE} has {state}"]
        kill_nodes(cluster, ["us-east-2"])
        if not wait_for_write(urls, 15):
            violations.append("after the death of us-east-2, no write is saved for 15 s")
        response = send_request("GET", f"{urls[0]}/{INDEX}/_count")
        if response.status != 200:
            violations.append(f"after the death of us-east-2, a count gets {response.status}")
        return violations


run_reproduction(reproduce)
