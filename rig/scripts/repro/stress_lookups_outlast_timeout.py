"""SE-07: _mget requests with a slow _source filter outlast `search.timeout`, and delay searches and bulks beyond theirs.

They wait for the gateway's workers. --control sends no filter.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from clients_support import create_index, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request

REQUEST_COUNT = 3 * len(os.sched_getaffinity(0))
FILTER = "" if IS_CONTROL else "?_source_excludes=" + ",".join(f"*.internal_{number}" for number in range(200))
LOOKUP_TIMEOUT_SECONDS = 30
MARGIN_SECONDS = 5


def check_duration(name: str, url: str, body: Any, timeout: float) -> list[str]:
    start_time = time.monotonic()
    status = send_request("POST", url, body, timeout=timeout + MARGIN_SECONDS).status
    print(f"{name}: status {status} after {time.monotonic() - start_time:.1f} s")
    return [] if status else [f"{name} got no response within {timeout + MARGIN_SECONDS} s"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--heap", "1g") as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        create_index(cluster.get_url(), "listings", {"price": {"type": "long"}})
        url = f"{cluster.get_url()}/listings"
        send_checked("PUT", f"{url}/_doc/large?refresh=true", {"history": [{"p": price} for price in range(20_000)]})
        lookup = ("_mget", f"{url}/_mget{FILTER}", {"ids": ["large"] * 60}, LOOKUP_TIMEOUT_SECONDS)
        lookups = []
        for _ in range(REQUEST_COUNT):
            lookups.append(executor.submit(check_duration, *lookup))
            time.sleep(3 / REQUEST_COUNT)
        search = {"timeout": "1s", "size": 0, "aggs": {"highest": {"max": {"field": "price"}}}}
        violations = check_duration("a search", f"{url}/_search", search, 1)
        bulk = "".join(f'{{"index": {{}}}}\n{json.dumps({"title": "coat " * 40})}\n' for _ in range(2000))
        violations += check_duration("a bulk", f"{url}/_bulk?timeout=5s", bulk, 5)
        return violations + sorted({violation for lookup in lookups for violation in lookup.result()})


run_reproduction(reproduce)
