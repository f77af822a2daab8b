"""FT-07, WR-05: a leader whose apply thread blocks gives up its term, but keeps the gateways' writes until they time out.

The writes and syncs of the store's table files block on the leader, whose heap is 512 MB. Once the store's queue is
full the apply blocks, and another node leads 5 s later. The blocked thread holds the monitor that the loss of
leadership needs, so the former leader neither fails its pending writes nor declines new ones.
With --control, the leader's whole data directory hangs, so that the term ends before the apply blocks.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_bulk_body
from homelog_support import INDEX, create_index
from logdelay_support import HANGING, NODES, RUNNING, TABLE_WRITES_HANG, check_writes, enable_disk_delays


def reproduce() -> list[str]:
    with enable_disk_delays() as disks, Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster:
        create_index(cluster.get_url())
        leader = cluster.get_leader()
        url = cluster.get_url(gateway_index=int(leader == NODES[1]))
        body = create_bulk_body(range(100), 10_000)
        disks.set_state(leader, HANGING if IS_CONTROL else TABLE_WRITES_HANG)
        try:
            with PeriodicRequests(
                lambda _: send_request("POST", f"{url}/{INDEX}/_doc", {"price": 1}, timeout=45), 0.2
            ) as writes:
                for _ in range(60):
                    send_request("POST", f"{url}/{INDEX}/_bulk?filter_path=errors", body, timeout=45)
                time.sleep(2)
        finally:
            disks.set_state(leader, RUNNING)
        for node in NODES:
            print(node, [line[11:24] + line[-75:] for line in cluster.read_log(node).splitlines() if "leading" in line])
        return check_writes(writes.samples)


run_reproduction(reproduce)
