#!/usr/bin/env python3
"""The slow log, /_slow_searches and search_requests_seconds omit every _msearch (TK-01, TK-04, TK-05).

A search takes 1.5 s, because it waits for a min_watermark, on an index whose warn threshold is 200 ms.
Expected: all three record it. journal/internals/metrics.md: "An _msearch counts as one search, of its first index."
--disconnect sends a plain _search whose client gives up after 1 s. --control sends a plain _search, and waits for it.
"""

import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction

SEARCH = json.dumps({"query": {"match": {"title": "slow_search_marker"}}})
SETTINGS = {"number_of_shards": 1, "index.search.slowlog.threshold.query.warn": "200ms"}


def reproduce() -> list[str]:
    disconnects = "--disconnect" in sys.argv and not IS_CONTROL
    with create_secure_cluster("--regions", 1) as cluster, ThreadPoolExecutor(1) as executor:
        admin, reader = create_client(cluster, "admin"), create_client(cluster, "read")
        admin.require_success(
            "PUT", "/listings", {"settings": SETTINGS, "mappings": {"properties": {"title": {"type": "text"}}}}
        )
        admin.require_success("PUT", "/listings/_doc/1?refresh=true", {"title": "coat"})
        time.sleep(1)
        watermark = admin.require_success("GET", "/listings/_doc/1")["_replication"]["watermark"]
        endpoint, body = ("_search", SEARCH) if IS_CONTROL or disconnects else ("_msearch", f"{{}}\n{SEARCH}\n")
        path = f"/listings/{endpoint}?min_watermark={watermark + 1}&freshness_timeout=10s"
        start_time = time.monotonic()
        future = executor.submit(reader.send_request, "POST", path, body, 1 if disconnects else 30)
        time.sleep(1.5)
        admin.require_success("PUT", "/listings/_doc/2?refresh=true", {"title": "hat"})
        status = future.result().status
        print(f"{endpoint}: status={status} after {time.monotonic() - start_time:.1f} s")
        if status != (0 if disconnects else 200):
            raise RuntimeError(f"unexpected status {status}")
        time.sleep(1)
        violations = []
        if not re.search(r"slowlog .*slow_search_marker", cluster.read_log("us-east-2")):
            violations.append(f"the gateway's log has no slowlog line for the {endpoint}")
        if "slow_search_marker" not in json.dumps(slow_searches := admin.require_success("GET", "/_slow_searches")):
            violations.append(f"/_slow_searches omits the {endpoint}: {slow_searches}")
        if 'search_requests_seconds_count{index="listings",key="read"}' not in admin.require_success("GET", "/metrics"):
            violations.append(f"search_requests_seconds does not count the {endpoint}")
        return violations


if __name__ == "__main__":
    run_reproduction(reproduce)
