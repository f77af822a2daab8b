"""OP-08: `cluster nodes` shows no relay as taking over, if the survivor of two dead relays had missed the last read point.

Follows docs/recovery.md#overrides. The survivor is paused while a listing is deleted, and the other two relays
then die. The script also checks that the watermark does not decrease.
With --empty they start with empty disks instead. With --control the survivor is not paused.
"""

import os
import subprocess
import sys
import threading
import time

from harness import CLI, IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_index,
    get_health,
    get_nodes,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    run_membership_command,
    start_nodes,
    write_bulk,
)

DEAD_RELAYS = ["us-west-1", "us-west-2"]
NEW_RELAYS = ["us-west-4", "us-west-5"]


def start_forced_node(cluster: Cluster, node: str) -> subprocess.Popen:
    with open(cluster.directory / f"logs/{node}.log", "a") as log_file:
        return subprocess.Popen(
            [CLI, "node", "--config", cluster.directory / "cluster.yaml", "--name", node]
            + ["--data-dir", cluster.directory / "data" / node, "--force-recovery"],
            stdout=log_file,
            stderr=log_file,
            env=os.environ | {"TIDEMARK_JAVA_OPTS": os.environ.get("TIDEMARK_JAVA_OPTS", "") + " -Xms64m -Xmx512m"},
        )


def replace_relays(cluster: Cluster, violations: list[str]) -> subprocess.Popen:
    home_url = cluster.get_url()
    for node in NEW_RELAYS:
        cluster.run_local("add", node, "--region", "us-west", "--roles", "relay,index")
    run_membership_command(cluster, "add", *NEW_RELAYS)
    for node in DEAD_RELAYS:
        require_success("POST", f"{home_url}/_cluster/nodes/{node}/_drain")

    def list_blockers() -> list[str | None]:
        return [get_nodes(home_url).get(node, {}).get("drain_blocker") for node in DEAD_RELAYS]

    if not wait_until(lambda: "is taking over" in str(list_blockers()), 30, 1):
        violations.append(f"'cluster nodes' shows no relay as taking over after 30 s: {list_blockers()}")
    joining_relay = next(node for node in NEW_RELAYS if get_nodes(home_url)[node]["voting_relay"])
    cluster.run_local("stop", joining_relay)
    return start_forced_node(cluster, joining_relay)


def reproduce() -> list[str]:
    violations: list[str] = []
    with Cluster("--regions", 2, "--replicas", 2) as cluster:
        home_url, survivor_url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_index(home_url, "listings")
        write_bulk(home_url, "listings", {"sold": {"status": "available"}})
        refresh_region(survivor_url)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_local("pause", "us-west-3")
        write_bulk(home_url, "listings", {"sold": None})
        refresh_region(cluster.get_url("us-west"))
        response = send_request("GET", f"{cluster.get_url('us-west')}/listings/_doc/sold")
        if response.status != 404:
            raise RuntimeError(f"expected status 404 for the deleted listing, got {response.status}")
        served_watermark = int(response.headers["x-tidemark-watermark"])
        time.sleep(2)
        kill_nodes(cluster, DEAD_RELAYS)
        if not IS_CONTROL:
            cluster.run_local("resume", "us-west-3")

        answers: list[tuple[int, int]] = []
        stop_event = threading.Event()

        def record_answers() -> None:
            while not stop_event.wait(0.01):
                answer = send_request("GET", f"{survivor_url}/listings/_doc/sold")
                if answer.status in (200, 404):
                    answers.append((int(answer.headers["x-tidemark-watermark"]), answer.status))

        for _ in range(8):
            threading.Thread(target=record_answers, daemon=True).start()
        forced_process = None
        try:
            if "--empty" in sys.argv:
                start_nodes(cluster, DEAD_RELAYS, "--wipe")
            else:
                forced_process = replace_relays(cluster, violations)
            if not wait_until(lambda: answers and answers[-1][0] >= served_watermark, 70):
                violations.append(f"the region has not recovered within 70 s: {get_health(survivor_url)}")
        finally:
            stop_event.set()
            if forced_process:
                forced_process.kill()
                forced_process.wait()
        log_step(f"served watermark {served_watermark}; first (watermark, status) afterwards: {answers[:3]}")
        if answers and min(answers)[0] < served_watermark:
            violations.append(f"after 404 at watermark {served_watermark}, (watermark, status) was {min(answers)}")
    return violations


run_reproduction(reproduce)
