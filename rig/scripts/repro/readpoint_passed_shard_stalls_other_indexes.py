"""FT-21, BR-02: after a cut of 7 s, a shard that the read point has already passed stops every other index.

The only copy of `listings` in us-west is down beyond retention, returns with its disk, and backfills. It answers 503,
while `categories` is current. The region is then cut off for 7 s. Expected: `categories` is current again within
seconds. With --dead-node, the copy's node is killed just before the cut and stays down. --control omits the cut.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    PeriodicRequests,
    create_index,
    list_nodes,
    list_replica_nodes,
    load_documents,
    require_status,
    wait_for_green,
    wait_for_watermark,
)

SETTINGS = ["channel.retention_bytes=1mb", "backfill.max_rate=1mbit", "backfill.chunk_bytes=32kb"]
REPORT_RETENTION_SECONDS = 62
MAX_DELAY_SECONDS = 15
OBSERVATION_SECONDS = 70


def reproduce() -> list[str]:
    with Cluster("--regions", 2, *(option for setting in SETTINGS for option in ("--set", setting))) as cluster:
        home_url = cluster.get_url()
        create_index(cluster.get_url("us-west"), "listings", number_of_replicas=0)
        wait_for_green(cluster.get_url("us-west"))
        [replica_node] = list_replica_nodes(cluster, "us-west")
        url = cluster.get_url("us-west", int(list_nodes(cluster, "us-west", "gateway")[0] == replica_node))
        create_index(url, "categories", number_of_replicas=2)
        wait_for_watermark(url, "listings", load_documents(home_url, "listings", 100))
        wait_for_green(url)
        with PeriodicRequests(lambda i: send_request("PUT", f"{home_url}/categories/_doc/c{i}", {"price": i}), 0.2):
            cluster.run_local("kill", replica_node)
            if "--dead-node" not in sys.argv:
                time.sleep(REPORT_RETENTION_SECONDS)
                load_documents(home_url, "listings", 3000, 10_000)
                time.sleep(15)
                cluster.run_local("start", replica_node)
                time.sleep(8)
            wait_for_watermark(url, "categories", load_documents(home_url, "categories", 1), 10)
            require_status(send_request("GET", f"{url}/listings/_count"), 503)
            if not IS_CONTROL:
                cluster.run_local("cut", "us-west")
                time.sleep(7)
                cluster.run_local("heal")
            seq_no, start_time = load_documents(home_url, "categories", 1), time.monotonic()
            count_url = f"{url}/categories/_count"
            is_visible = wait_until(
                lambda: send_request("GET", f"{count_url}?min_watermark={seq_no}").status == 200, OBSERVATION_SECONDS
            )
            delay_seconds = time.monotonic() - start_time
            summary = (
                f"write {seq_no} to categories is {'visible' if is_visible else 'still invisible'} after "
                f"{delay_seconds:.1f} s: {send_request('GET', count_url).body.get('_replication')}; "
                f"listings answers {send_request('GET', f'{url}/listings/_count').status}"
            )
        print(summary)
        return [summary] if delay_seconds > MAX_DELAY_SECONDS else []


run_reproduction(reproduce)
