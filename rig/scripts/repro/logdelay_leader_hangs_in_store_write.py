"""FT-07, WR-05: a leader whose store cannot complete a write keeps leading, and all writes stop while health is green.

Only the writes and syncs under log/store block, and the Raft log works. The sequencer stops at 48 MB of unstored
writes, before the store's queue (heap / 16) is full. So no apply stalls, and the barriers keep committing.
With --control, the leader's whole data directory hangs, and it hands over.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import create_bulk_body
from homelog_support import INDEX, create_index, describe_response, is_saved, send_probe_write
from logdelay_support import HANGING, NODES, RUNNING, STORE_WRITES_HANG, enable_disk_delays

OUTAGE_SECONDS = 40


def reproduce() -> list[str]:
    options = ["--regions", 1, "--heap", "1g", "--set", "store.memory=32mb"]
    with enable_disk_delays() as disks, Cluster(*options) as cluster:
        create_index(cluster.get_url())
        leader = cluster.get_leader()
        url = cluster.get_url(gateway_index=int(leader == NODES[1]))
        body = create_bulk_body(range(100), 10_000)
        disks.set_state(leader, HANGING if IS_CONTROL else STORE_WRITES_HANG)
        try:
            for megabyte_count in range(80):
                response = send_request("POST", f"{url}/{INDEX}/_bulk?timeout=15s&filter_path=errors", body)
                if response.body != {"errors": False}:
                    break
            start = time.monotonic()
            if wait_until(lambda: is_saved(send_probe_write(url)), OUTAGE_SECONDS):
                return []
            return [
                f"after {megabyte_count} MB, no write was saved for a further {time.monotonic() - start:.0f} s"
                f" ({describe_response(send_probe_write(url))}); the store of {leader} hangs, the leader is"
                f" {cluster.get_leader()}, and health is {send_request('GET', f'{url}/_cluster/health').body['status']}"
            ]
        finally:
            disks.set_state(leader, RUNNING)


run_reproduction(reproduce)
