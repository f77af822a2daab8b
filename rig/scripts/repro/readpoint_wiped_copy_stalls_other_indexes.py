"""FT-21, BR-02: an only copy that loses its disk during a short cut stops every other index for its whole replay.

us-west is cut off for about 10 s. Meanwhile the node with the only copy of `listings` restarts with an empty disk, and
begins to replay that index from its creation. Expected: `categories` is current within seconds of the end of the cut,
and at the latest after the documented 45 s. --control omits the cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bulk_load_support import TITLE_MAPPING, send_text_bulk
from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    PeriodicRequests,
    create_index,
    list_replica_nodes,
    load_documents,
    require_status,
    wait_for_green,
    wait_for_watermark,
)

BULK_COUNT = 200
MAX_DELAY_SECONDS = 10
OBSERVATION_SECONDS = 60


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        definition = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"title": TITLE_MAPPING}}}
        require_status(send_request("PUT", f"{cluster.get_url('us-west')}/listings", definition), 200)
        [replica_node] = list_replica_nodes(cluster, "us-west")
        url, home_url = cluster.get_url("us-west", int(replica_node.endswith("-2"))), cluster.get_url()
        create_index(url, "categories", number_of_replicas=2)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda number: send_text_bulk(home_url, number), range(BULK_COUNT)))
        wait_for_watermark(url, "listings", load_documents(home_url, "categories", 1), 240)
        wait_for_green(url)
        with PeriodicRequests(lambda i: send_request("PUT", f"{home_url}/categories/_doc/c{i}", {"price": i}), 0.1):
            time.sleep(2)
            if not IS_CONTROL:
                cluster.run_local("cut", "us-west")
            cluster.run_local("kill", replica_node)
            cluster.run_local("start", replica_node, "--wipe")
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
