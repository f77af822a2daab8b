"""SE-07: each value of a `terms` query gets its own analysis budget for the normalizer, so the search outlasts its timeout.

Eight such searches must not delay a later search of another index. --control uses closed tags.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import require_status

DEFINITION = {
    "settings": {"analysis": {"normalizer": {"plain": {"char_filter": ["html_strip"]}}}},
    "mappings": {"properties": {"brand": {"type": "keyword", "normalizer": "plain"}}},
}
VALUES = [("<b>" * 1_700 if IS_CONTROL else "<?" * 2_550) + str(number) for number in range(400)]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        require_status(send_request("PUT", f"{url}/listings", DEFINITION), 200)
        require_status(send_request("PUT", f"{url}/sellers"), 200)
        body = {"timeout": "1s", "query": {"terms": {"brand": VALUES}}}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: send_request("POST", f"{url}/listings/_search", body, timeout=5), range(8)))
        time.sleep(3)
        # A large body is parsed by the gateway's workers, as those of the other searches are.
        probe = {"timeout": "3s", "query": {"ids": {"values": [str(number) for number in range(5_000)]}}}
        response = send_request("POST", f"{url}/sellers/_search", probe, timeout=5)
        return [] if response.status == 200 else [f"3 s later, a search of another index got status {response.status}"]


run_reproduction(reproduce)
