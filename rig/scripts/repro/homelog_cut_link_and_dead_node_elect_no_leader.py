"""With log nodes 2+2+1, three connected log nodes must elect a leader (FT-01, FT-02, FT-10, FT-20).

Home is us-west, which is 80 ms from both other regions. Its log node that does not lead is killed, and then only the link between
us-west and us-east is cut. us-east-1, us-east-2 and eu-1 are a majority, and reach each other.
Expected: a write through eu is saved within 10 s of the cut; the script waits 40 s.
--control also kills the other home log node, which leaves fewer nodes. --leader-last cuts the link first, and kills the leader 2 s later.
--home-east leaves home in us-east, where the outage has a random length.
"""

import sys
import time

from consensus_support import (
    EAST,
    EU,
    WEST,
    compute_cpu_percent,
    create_listing_index,
    describe_error,
    find_leader,
    get_port_options,
    is_green,
    list_gateways,
    read_cpu_times,
    try_write,
    wait_for_write,
)
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import require_condition
from operator_support import kill_nodes, log_step, run_membership_command, start_nodes

HOME_REGION = EAST if "--home-east" in sys.argv else WEST
HOME_LOG_NODES = [f"{HOME_REGION}-1", f"{HOME_REGION}-2"]
ATTEMPT_COUNT = 2
MAX_OUTAGE_SECONDS = 10


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--log-regions", 3, *get_port_options()) as cluster:
        urls, eu_url = [url for _, url in list_gateways(cluster)], cluster.get_url(EU)
        create_listing_index(eu_url)
        run_membership_command(cluster, "move-home", HOME_REGION)
        for _ in range(ATTEMPT_COUNT):
            is_ready = wait_until(lambda: is_green(urls) and find_leader([eu_url]) in HOME_LOG_NODES, 120, 0.5)
            require_condition(is_ready, "every region is green, and home leads")
            leader = find_leader([eu_url])
            killed_node = (
                leader if "--leader-last" in sys.argv else next(node for node in HOME_LOG_NODES if node != leader)
            )
            remaining_node = next(node for node in HOME_LOG_NODES if node != killed_node)
            if killed_node == leader:
                cluster.run_local("cut", EAST, WEST)
                time.sleep(2)
                kill_nodes(cluster, [killed_node])
            else:
                kill_nodes(cluster, [killed_node])
                time.sleep(3)
                require_condition(wait_for_write([eu_url], 10), "writes continue with one dead log node")
                cluster.run_local("cut", EAST, WEST)
            if IS_CONTROL:
                kill_nodes(cluster, [remaining_node])
            start, cpu_times = time.monotonic(), read_cpu_times()
            if not wait_for_write([eu_url], 40):
                error = describe_error(try_write(eu_url, 5))
                violation = f"no write is saved for {time.monotonic() - start:.0f} s, at {compute_cpu_percent(cpu_times)}% CPU: {error}"
                kill_nodes(cluster, [remaining_node])
                start = time.monotonic()
                log_step(
                    f"with {remaining_node} killed too: saved={wait_for_write([eu_url], 30)} after {time.monotonic() - start:.1f} s"
                )
                return [violation]
            outage = time.monotonic() - start
            log_step(f"a write is saved after {outage:.1f} s; the leader is {find_leader([eu_url])}")
            if outage > MAX_OUTAGE_SECONDS:
                return [f"no write is saved for {outage:.0f} s"]
            cluster.run_local("heal")
            start_nodes(cluster, HOME_LOG_NODES if IS_CONTROL else [killed_node])
        return []


run_reproduction(reproduce)
