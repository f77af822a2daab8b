"""OP-08, OP-11: two dead voting relays cannot be replaced once home has had an election.

Follows docs/recovery.md#overrides: add two relays, drain both dead ones, and restart the relay that
is taking over with --force-recovery. The trigger is one restart of home's leader after the relays have died.
"""

import os
import subprocess

from harness import CLI, IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_index,
    get_nodes,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    run_membership_command,
    run_parallel,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)

DEAD_RELAYS = ["us-west-1", "us-west-2"]
NEW_RELAYS = ["us-west-4", "us-west-5"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "raft.election_timeout=3s") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_index(home_url, "listings")
        write_bulk(home_url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(region_url)
        kill_nodes(cluster, DEAD_RELAYS)
        if not IS_CONTROL:
            leader = wait_for_leader(home_url)
            log_step(f"restarting the leader {leader}")
            kill_nodes(cluster, [leader])
            start_nodes(cluster, [leader])
        run_parallel(
            lambda node: cluster.run_local("add", node, "--region", "us-west", "--roles", "relay,index"), NEW_RELAYS
        )
        wait_for_green(home_url)
        run_membership_command(cluster, "add", *NEW_RELAYS)
        for node in DEAD_RELAYS:
            require_success("POST", f"{home_url}/_cluster/nodes/{node}/_drain")

        def describe_region() -> str:
            nodes = get_nodes(home_url)
            response = send_request("GET", f"{region_url}/listings/_count")
            blockers = {node: nodes.get(node, {}).get("drain_blocker") for node in DEAD_RELAYS}
            return f"drain blockers {blockers}; _count returns {response.status} {str(response.body)[-170:]}"

        def find_joining_relay() -> str | None:
            nodes = get_nodes(home_url)
            return next((node for node in NEW_RELAYS if nodes.get(node, {}).get("voting_relay")), None)

        def is_recovered() -> bool:
            nodes = get_nodes(home_url)
            response = send_request("GET", f"{region_url}/listings/_count")
            is_drained = all(nodes.get(node, {}).get("safe_to_stop") for node in DEAD_RELAYS)
            return is_drained and response.status == 200 and response.body["count"] == 100

        joining_relay = wait_until(find_joining_relay, 60, 1)
        if not joining_relay:
            return [f"no relay takes over within 60 s of the drains: {describe_region()}"]
        log_step(f"restarting {joining_relay} with --force-recovery")
        kill_nodes(cluster, [joining_relay])
        java_options = os.environ.get("TIDEMARK_JAVA_OPTS", "") + " -Xms64m -Xmx512m"
        with open(cluster.directory / f"logs/{joining_relay}.log", "a") as log_file:
            process = subprocess.Popen(
                [
                    CLI,
                    "node",
                    "--config",
                    cluster.directory / "cluster.yaml",
                    "--name",
                    joining_relay,
                    "--data-dir",
                    cluster.directory / "data" / joining_relay,
                    "--force-recovery",
                ],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | {"TIDEMARK_JAVA_OPTS": java_options},
            )
        try:
            if not wait_until(is_recovered, 120, 1):
                return [f"the region has not recovered within 120 s of --force-recovery: {describe_region()}"]
            log_step("the region has recovered")
            return []
        finally:
            process.kill()
            process.wait()


run_reproduction(reproduce)
