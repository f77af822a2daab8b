"""WR-05, FT-03: with slow disks, one short stall of the leader's disk leaves home without a leader.

Usage: logdelay_handover_on_slow_disks.py [SYNC_SECONDS] [--kill]. Every sync of every log node takes SYNC_SECONDS
(default 0.6), and the leader's disk hangs once for 3.5 s. --kill kills the leader instead. --control omits the fault.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_index
from logdelay_support import HANGING, NODES, RUNNING, check_writes, enable_disk_delays

SYNC_SECONDS = next((float(argument) for argument in sys.argv[1:] if not argument.startswith("--")), 0.6)


def reproduce() -> list[str]:
    with enable_disk_delays() as disks, Cluster("--regions", 1) as cluster:
        leader = cluster.get_leader()
        url = cluster.get_url(gateway_index=int(leader == NODES[1]))
        create_index(url, "listings")
        with PeriodicRequests(
            lambda number: send_request("PUT", f"{url}/listings/_doc/{number}?timeout=15s", {"price": number}), 0.2
        ) as writes:
            time.sleep(2)
            for node in NODES:
                disks.set_sync_delay(node, SYNC_SECONDS)
            time.sleep(5)
            if not IS_CONTROL and "--kill" in sys.argv:
                cluster.run_local("kill", leader)
            elif not IS_CONTROL:
                disks.set_state(leader, HANGING)
                time.sleep(3.5)
                disks.set_state(leader, RUNNING)
            time.sleep(30)
            for node in NODES:
                disks.set_sync_delay(node, 0)
            time.sleep(3)
        for node in NODES:
            for line in cluster.read_log(node).splitlines():
                if "stops leading" in line or "is reopened" in line:
                    print(line[:220])
        return check_writes(writes.samples)


run_reproduction(reproduce)
