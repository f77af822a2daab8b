"""A log node that awaits its admission during a power loss must still be admitted afterwards (FT-04, FT-16, FT-22).

us-east-3 returns with an empty disk. Before the leader has admitted it, all nodes lose power, and start again. Each continues its Raft
term at its wall clock. That of us-east-3 is 3 s ahead, which needs libfaketime; with --same-clocks the order of the starts decides.
Expected: the region is green within 45 s, and writes continue when another log node is then killed. --control sets the clock 3 s back.
"""

import glob
import os
import re
import sys
import time
from unittest import mock

from consensus_support import (
    create_listing_index,
    find_leader,
    get_port_options,
    is_green,
    list_gateways,
    reboot_nodes,
    replace_disk,
    wait_for_write,
)
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from operator_support import LOG_NODES, get_health, kill_nodes, log_step, start_nodes

JOINING_NODE = "us-east-3"
HAS_SAME_CLOCKS = "--same-clocks" in sys.argv
ATTEMPT_COUNT = 12 if HAS_SAME_CLOCKS else 3


def start_with_clock_offset(cluster: Cluster, node: str) -> None:
    environment = {}
    if not HAS_SAME_CLOCKS:
        environment = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "-3" if IS_CONTROL else "+3",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    with mock.patch.dict(os.environ, environment):
        start_nodes(cluster, [node])


def read_term_floor(cluster: Cluster, node: str) -> int:
    return int(
        re.findall(
            r"resumes with VoteLowerBounds\[term=(\d+)", "resumes with VoteLowerBounds[term=0" + cluster.read_log(node)
        )[-1]
    )


def reproduce() -> list[str]:
    with Cluster("--regions", 1, *get_port_options()) as cluster:
        urls = [url for _, url in list_gateways(cluster)]
        create_listing_index(urls[0])
        for _ in range(ATTEMPT_COUNT):
            if not wait_for_write(urls, 30):
                raise RuntimeError("no write is saved before the fault")
            kill_nodes(cluster, [JOINING_NODE])
            replace_disk(cluster, JOINING_NODE, "empty")
            identity_file = cluster.directory / "data" / JOINING_NODE / "log/raft/ratis"
            start_nodes(cluster, [JOINING_NODE])
            if not wait_until(identity_file.exists, 60, 0.005):
                raise RuntimeError(f"{JOINING_NODE} has not joined within 60 s")
            reboot_nodes(cluster, LOG_NODES)
            if HAS_SAME_CLOCKS:
                start_nodes(cluster, LOG_NODES)
            else:
                start_with_clock_offset(cluster, JOINING_NODE)
                time.sleep(3)
                start_nodes(cluster, LOG_NODES[:2])
            if not wait_for_write(urls, 60):
                return ["no write is saved within 60 s of the power loss"]
            has_recovered = wait_until(lambda: is_green(urls), 45, 0.5)
            log_step(
                f"green={has_recovered}, term floors {({node: read_term_floor(cluster, node) for node in LOG_NODES})}"
            )
            if not has_recovered:
                violations = [f"45 s after the first saved write, health is {get_health(urls[0]).get('problems')}"]
                kill_nodes(cluster, [LOG_NODES[0]])
                if not wait_for_write(urls, 20):
                    violations.append(
                        f"with only {LOG_NODES[0]} killed, no write is saved for 20 s, and the leader is {find_leader(urls)}"
                    )
                return violations
        return []


run_reproduction(reproduce)
