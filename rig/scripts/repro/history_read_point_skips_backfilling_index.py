"""FT-14, FT-16, BR-06: a restart during a catch-up makes an index answer 503 until its whole backfill has ended.

us-west has two indexes and is cut off beyond retention. The small index finishes its backfill; the large one continues,
and the old read point serves both. The index nodes that hold the large index are killed and restarted with their disks.
Expected: the large index answers again within seconds. With --pause, the large index has no second copy, and its node is
only paused for 2 s. --control omits the small index.
"""

import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    create_index,
    get_reason,
    get_region_status,
    list_replica_nodes,
    load_documents,
    require_condition,
    require_status,
    send_signal,
    wait_for_green,
    wait_for_watermark,
)

IS_PAUSE = "--pause" in sys.argv
RECOVERY_TIMEOUT = 30


def reproduce() -> list[str]:
    with Cluster(
        "--regions",
        2,
        "--set",
        "channel.retention_bytes=1mb",
        "--set",
        "backfill.max_rate=1mbit",
        "--set",
        "backfill.chunk_bytes=32kb",
        *([] if IS_PAUSE else ["--separate-roles", "--heap", "384m"]),
    ) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(url, "listings", number_of_replicas=0 if IS_PAUSE else 1)
        wait_for_green(url)
        replica_nodes = list_replica_nodes(cluster, "us-west")
        if not IS_CONTROL:
            create_index(home_url, "categories", number_of_replicas=2)
            load_documents(home_url, "categories", 10)
        wait_for_watermark(url, "listings", load_documents(home_url, "listings", 100))
        wait_for_green(url)
        cluster.run_local("cut", "us-west")
        time.sleep(6)
        load_documents(home_url, "listings", 3000, 10_000)
        time.sleep(2)
        cluster.run_local("heal")
        require_condition(
            lambda: get_region_status(cluster, "us-west").get("state") == "backfilling", 30, "state backfilling"
        )
        time.sleep(15)
        print(
            "before the fault:", require_status(send_request("GET", f"{url}/listings/_count"), 200).body["_replication"]
        )

        for node in replica_nodes:
            send_signal(cluster, node, signal.SIGSTOP if IS_PAUSE else signal.SIGKILL)
        time.sleep(2)
        for node in replica_nodes:
            send_signal(cluster, node, signal.SIGCONT) if IS_PAUSE else cluster.run_local("start", node)
        time.sleep(1)
        if wait_until(lambda: send_request("GET", f"{url}/listings/_count").status == 200, RECOVERY_TIMEOUT):
            return []
        response = send_request("GET", f"{url}/listings/_count")
        return [
            f"with every node up, index listings answered no read for {RECOVERY_TIMEOUT} s after {replica_nodes} returned: "
            f"{response.status} {get_reason(response)}"
        ]


run_reproduction(reproduce)
