"""FT-07, FT-03, WR-05: a leader hands over to a follower whose store hangs, and each such outage is twice as long.

Five log nodes. The table files of one follower cannot be written, and health lists it as recovering. The leader is then
restarted with SIGTERM, up to ROUND_COUNT times. Expected: writes never stop for MAX_OUTAGE_SECONDS, because four nodes are
healthy. With --control, no store hangs.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_bulk_body, list_nodes
from homelog_support import INDEX, create_index, print_step, start_and_await_recovery, wait_for_leader
from logdelay_support import RUNNING, TABLE_WRITES_HANG, enable_disk_delays

ROUND_COUNT = 30
MAX_OUTAGE_SECONDS = 4.8


def reproduce() -> list[str]:
    options = ["--regions", 1, "--set", "store.memory=32mb"]
    with enable_disk_delays() as disks, Cluster(*options, "--log-nodes", 5) as cluster:
        url = cluster.get_url()
        create_index(url)
        leader = wait_for_leader(cluster)
        gateways = list_nodes(cluster, "us-east", "gateway")
        gateway_index = int(leader == gateways[0])
        hung_node, url = gateways[gateway_index], cluster.get_url(gateway_index=gateway_index)
        disks.set_state(hung_node, RUNNING if IS_CONTROL else TABLE_WRITES_HANG)
        try:
            for first_id in range(0, 1500, 100):
                send_request("POST", f"{url}/{INDEX}/_bulk", create_bulk_body(range(first_id, first_id + 100), 10_000))
            time.sleep(7)
            print_step(f"{hung_node} hangs: {send_request('GET', f'{url}/_cluster/health').body['problems']}")
            for _ in range(ROUND_COUNT):
                leader = wait_for_leader(cluster)
                with PeriodicRequests(lambda i: send_request("PUT", f"{url}/{INDEX}/_doc/{i}", {}, 40), 0.1) as writes:
                    time.sleep(0.5)
                    cluster.run_local("stop", leader)
                    time.sleep(1)
                    start_and_await_recovery(cluster, leader, timeout=45)
                ends = sorted([writes.samples[0].start, *(sample.end for sample in writes.samples)])
                outage_seconds = max(later - earlier for earlier, later in zip(ends, ends[1:]))
                summary = f"at the restart of {leader}, no write was saved for {outage_seconds:.1f} s"
                print_step(summary)
                if outage_seconds > MAX_OUTAGE_SECONDS:
                    lines = [line for line in cluster.read_log(hung_node).splitlines() if "stops leading" in line]
                    return [f"{summary}; {lines[-1:]}"]
            return []
        finally:
            disks.set_state(hung_node, RUNNING)


run_reproduction(reproduce)
