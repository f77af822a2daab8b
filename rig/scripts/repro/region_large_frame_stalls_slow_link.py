"""FT-12, FT-13: a 3 MB bulk load stops a region's replication over a slow link, although the link stays up.

The 4,000 documents of 850 bytes need about 20 s at 1 Mbit/s. Expected: they arrive within 105 s. The control writes the
same documents in bulks of 50, which yield smaller frames.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from region_support import (
    REGION,
    count_documents,
    create_index,
    describe_response,
    get_region_state,
    list_nodes,
    log_step,
    require_condition,
    wait_for_green,
    write_documents,
)

BANDWIDTH = "1mbit"
DOCUMENT_COUNT = 4000
REPLICATION_TIMEOUT = 105


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--bandwidth", BANDWIDTH) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)
        create_index(home_url, "listings")
        require_condition(
            wait_until(lambda: count_documents(region_url, "listings").status == 200, 30), "the region has the index"
        )
        require_condition(wait_for_green(region_url), "the region is green")
        write_documents(home_url, "listings", range(DOCUMENT_COUNT), bulk_size=50 if IS_CONTROL else 2000)
        log_step(f"home has saved {DOCUMENT_COUNT} documents")

        deadline = time.monotonic() + REPLICATION_TIMEOUT
        while time.monotonic() < deadline:
            has_arrived = wait_until(
                lambda: count_documents(region_url, "listings").body.get("count") == DOCUMENT_COUNT, 15
            )
            response, state = count_documents(region_url, "listings"), get_region_state(home_url)
            log_step(f"{describe_response(response)}; state {state.get('state')}, wan_bytes {state.get('wan_bytes')}")
            if has_arrived:
                return []
        timeout_count = sum(cluster.read_log(node).count("ended: TIMEOUT") for node in list_nodes(cluster))
        return [
            f"{DOCUMENT_COUNT} documents have not crossed an otherwise idle {BANDWIDTH} link in {REPLICATION_TIMEOUT} s, "
            f"with {timeout_count} subscription timeouts: {describe_response(response)}"
        ]


run_reproduction(reproduce)
