"""BR-02, FT-21, WR-16: while the only copy of one index replays, flow control no longer bounds a burst to the other indexes.

The node with the only copy of `listings` in us-west restarts with an empty disk. During its replay, an unthrottled bulk load
into `categories` starts over the link of 25 Mbit/s. Expected: the lag of `categories` stays under 3 s.
With --control, the node keeps its disk. It needs five cores of its own.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bulk_load_support import TITLE_MAPPING, measure_load_lag, send_text_bulk
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    create_index,
    list_replica_nodes,
    load_documents,
    require_status,
    wait_for_green,
    wait_for_watermark,
)

BULK_COUNT = 200
MAX_LAG_SECONDS = 3


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "150ms", "--bandwidth", "25mbit") as cluster:
        definition = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"title": TITLE_MAPPING}}}
        require_status(send_request("PUT", f"{cluster.get_url('us-west')}/listings", definition), 200)
        [replica_node] = list_replica_nodes(cluster, "us-west")
        url, home_url = cluster.get_url("us-west", int(replica_node.endswith("-2"))), cluster.get_url()
        create_index(url, "categories", number_of_replicas=0)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda number: send_text_bulk(home_url, number), range(BULK_COUNT)))
        wait_for_watermark(url, "listings", load_documents(home_url, "categories", 1), 240)
        wait_for_green(url)
        cluster.run_local("kill", replica_node)
        cluster.run_local("start", replica_node, *([] if IS_CONTROL else ["--wipe"]))
        time.sleep(2)
        lag_seconds = measure_load_lag(home_url, url, "categories")
        summary = (
            f"a write to categories was invisible in us-west for {lag_seconds:.1f} s; "
            f"listings answers {send_request('GET', f'{url}/listings/_count').status}"
        )
        print(summary)
        return [summary] if lag_seconds > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
