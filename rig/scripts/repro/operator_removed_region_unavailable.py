"""OP-14: a removed region deletes its replicas and answers 503, instead of answering from its last read point as stale.

With --control the region is cut off and not removed.
"""

import time
from collections import Counter

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import create_index, log_step, refresh_region, run_membership_command, write_bulk


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "stale_after=10s") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings", {"number_of_shards": 3})
        write_bulk(home_url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(region_url)
        if IS_CONTROL:
            cluster.run_local("cut", "us-west")
        else:
            run_membership_command(cluster, "remove-region", "us-west")
        write_bulk(home_url, "listings", {"later": {"price": 1}})
        outcomes = Counter()
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            response = send_request("GET", f"{region_url}/listings/_count")
            outcomes[response.status, response.headers.get("x-tidemark-stale")] += 1
            time.sleep(1)
        log_step(f"counts by (status, stale): {dict(outcomes)}")
        if outcomes[200, "true"] > 0:
            return []
        deletion_count = sum(
            cluster.read_log(f"us-west-{number}").count("Deleting the files of shard") for number in (1, 2, 3)
        )
        return [
            f"us-west gave no stale answer in 25 s, and deleted {deletion_count} of 6 replicas; "
            f"the last response was {response.status} {str(response.body)[:200]}"
        ]


run_reproduction(reproduce)
