"""FT-21, BR-02: after a cut of 7 s, the death of one index's only copy stops another index for 45 s.

Expected: the other index is current within seconds of the cut's end. With --control, the node stays up.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction
from history_support import create_index, list_replica_nodes, load_documents, wait_for_green, wait_for_watermark

MAX_CATCH_UP_SECONDS = 15


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url = cluster.get_url()
        create_index(cluster.get_url("us-west"), "single", number_of_replicas=0)
        (holder,) = list_replica_nodes(cluster, "us-west")
        url = cluster.get_url("us-west", 1 if holder == "us-west-2" else 0)
        create_index(url, "listings", number_of_replicas=2)
        wait_for_green(url)
        cluster.run_local("cut", "us-west")
        seq_no = load_documents(home_url, "listings", 100)
        time.sleep(7)
        if not IS_CONTROL:
            cluster.run_local("kill", holder)
        cluster.run_local("heal")
        start_time = time.monotonic()
        wait_for_watermark(url, "listings", seq_no, 90)
        seconds = time.monotonic() - start_time
        summary = f"the index with live copies was current {seconds:.1f} s after the cut"
        print(summary)
        return [summary] if seconds > MAX_CATCH_UP_SECONDS else []


run_reproduction(reproduce)
