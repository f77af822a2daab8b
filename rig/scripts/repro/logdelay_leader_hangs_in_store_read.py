"""FT-07, journal/internals/log-nodes.md: a leader whose disk starts to hang at a read of its store keeps leading.

From that read on, every read, write and sync in its data directory blocks for 25 s, while clients update documents.
With --store-only, only the reads of the store block, and the Raft log works.
With --control, the disk starts to hang while the clients create documents, so that it hangs in the Raft log first.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, Response, run_reproduction, send_request
from history_support import PeriodicRequests
from homelog_support import INDEX, create_index, load_documents
from logdelay_support import (
    HANGING,
    HANGS_AT_NEXT_STORE_READ,
    NODES,
    RUNNING,
    STORE_READS_HANG,
    check_writes,
    enable_disk_delays,
)

DOCUMENT_COUNT = 20_000
FAULT_STATE = STORE_READS_HANG if "--store-only" in sys.argv else HANGS_AT_NEXT_STORE_READ


def reproduce() -> list[str]:
    with enable_disk_delays() as disks, Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster:
        leader = cluster.get_leader()
        url = cluster.get_url(gateway_index=int(leader == NODES[1]))
        create_index(url)
        load_documents(url, "listing", DOCUMENT_COUNT, 3000)

        def send_write(number: int) -> Response:
            if IS_CONTROL:
                return send_request("POST", f"{url}/{INDEX}/_doc?timeout=15s", {"price": 1})
            path = f"{INDEX}/_update/listing-{number * 37 % DOCUMENT_COUNT}?timeout=15s"
            return send_request("POST", f"{url}/{path}", {"doc": {"price": -1}})

        with PeriodicRequests(send_write, 0.05) as writes:
            time.sleep(5)
            disks.set_state(leader, HANGING if IS_CONTROL else FAULT_STATE)
            time.sleep(25)
            print(f"the leader was {leader}; /_replication: {send_request('GET', f'{url}/_replication').body}"[:200])
            print(f"health: {send_request('GET', f'{url}/_cluster/health').body}")
            disks.set_state(leader, RUNNING)
            time.sleep(3)
        print([line for line in cluster.read_log(leader).splitlines() if "stops leading" in line])
        return check_writes(writes.samples)


run_reproduction(reproduce)
