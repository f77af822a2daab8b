"""With log nodes 2+2+1, writes must resume within 3 s of the loss of home (LR-01).

The round trips are the defaults: 80 ms, and 250 ms between us-east and eu. The script moves home to eu, which has one log node, stops all
processes there, continues them, and repeats that. Expected: in the other regions, no time without a saved write exceeds 3 s.
--control leaves home in a region with two log nodes.
"""

import os
import signal
import time

from consensus_support import (
    Workload,
    compute_cpu_percent,
    create_listing_index,
    find_leader,
    get_port_options,
    is_green,
    list_gateways,
    read_cpu_times,
)
from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from library_support import find_log_lines, require_condition
from operator_support import log_step

LOSS_COUNT = 20 if IS_CONTROL else 14
MAX_GAP_SECONDS = 3


def read_term(cluster: Cluster, leader: str) -> int:
    return int(find_log_lines(cluster, leader, "StateMachineDriver: leading term")[-1].split()[-1])


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--log-regions", 3, *get_port_options()) as cluster:
        gateways = list_gateways(cluster)[1::2]
        urls = [url for _, url in gateways]
        create_listing_index(urls[0])
        violations = []
        with Workload(gateways) as workload:
            time.sleep(8)
            for _ in range(LOSS_COUNT):
                require_condition(wait_until(lambda: is_green(urls), 60), "every region is green")
                leader = wait_until(lambda: find_leader(urls), 30)
                lost_region = leader[:-2]
                # This move also resets the delay of the leadership's return.
                send_request("POST", f"{urls[0]}/_cluster/regions/{lost_region}/_move_home")
                if not IS_CONTROL:
                    lost_region, leader = "eu", "eu-1"
                    send_request("POST", f"{urls[0]}/_cluster/regions/eu/_move_home")
                    require_condition(wait_until(lambda: find_leader(urls) == leader, 60), "eu-1 leads")
                time.sleep(1.5)
                term = read_term(cluster, leader)
                surviving_urls = [url for region, url in gateways if region != lost_region]
                pids = [cluster.get_pid(f"{lost_region}-{number}") for number in (1, 2, 3)]
                start, cpu_times = time.monotonic(), read_cpu_times()
                try:
                    for pid in pids:
                        os.kill(pid, signal.SIGSTOP)
                    is_saved_later = (
                        lambda write: write.seq_no and write.end > start + 0.6 and write.url in surviving_urls
                    )
                    wait_until(lambda: any(map(is_saved_later, workload.writes[-20:])), 30, 0.05)
                    gap, cpu_percent = workload.compute_write_gap(start, surviving_urls), compute_cpu_percent(cpu_times)
                    successor = wait_until(lambda: find_leader(surviving_urls), 30)
                finally:
                    for pid in pids:
                        os.kill(pid, signal.SIGCONT)
                result = f"loss of {lost_region}: {gap:.1f} s, {read_term(cluster, successor) - term} terms, {cpu_percent}% CPU"
                log_step(result)
                violations += [result] * (gap > MAX_GAP_SECONDS)
                time.sleep(1)
        return violations + workload.check_record() + workload.check_documents(urls)


run_reproduction(reproduce)
