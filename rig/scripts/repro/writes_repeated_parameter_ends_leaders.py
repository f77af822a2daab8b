#!/usr/bin/env python3
"""One bulk of two unversioned scripts, each of which assigns one 1.9 MB parameter to 32 fields, ends the log leaders.

Expected: status 400 for both items, and no process exits. --control gives the items an external version.
"""

import json
import time

from clients_feed_support import create_cluster
from harness import IS_CONTROL, run_reproduction, send_request


def reproduce() -> list[str]:
    with create_cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/listings"
        if (
            send_request("PUT", url, {}).status != 200
            or send_request("PUT", f"{url}/_doc/1", {"price": 1}).status != 201
        ):
            raise RuntimeError("cannot create the index or its document")
        source = ";".join(f"ctx._source.a{number}=params.p" for number in range(32))
        action = {"update": {"_id": "1", **({"version": 99, "version_type": "external"} if IS_CONTROL else {})}}
        item = f"{json.dumps(action)}\n{json.dumps({'script': {'source': source, 'params': {'p': 'x' * 1_900_000}}})}\n"
        statuses = set()
        for _ in range(2):
            start_time = time.monotonic()
            response = send_request("POST", f"{url}/_bulk", item * 2, timeout=40)
            print(f"{time.monotonic() - start_time:.1f} s: {response.status} {str(response.body)[-160:]}")
            statuses |= {result["update"]["status"] for result in response.body["items"]}
            nodes = [node for node in cluster.read_endpoints()["nodes"] if "OutOfMemoryError" in cluster.read_log(node)]
            if nodes:
                return [f"{nodes} exited with OutOfMemoryError"]
        return [f"expected status 400 for each item, got {sorted(statuses)}"] if statuses != {400} else []


run_reproduction(reproduce)
