#!/usr/bin/env python3
"""Updates of a `write` key with a long array, in an index that hides fields, delay single writes to another index.

Expected: each single write takes less than 10 s, the queue timeout. --control sends the same bulk with the `admin` key.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster, ThreadPoolExecutor() as executor:
        admin, writer = (create_client(cluster, role) for role in ("admin", "write"))
        excludes = [f"*.secret{number}" for number in range(20)]
        admin.require_success("PUT", "/listings", {"mappings": {"_source": {"excludes": excludes}}})
        admin.require_success("PUT", "/other", {})
        admin.require_success("PUT", "/listings/_doc/1", {"price": 1})
        body = json.dumps({"doc": {"k" * 400: [0] * 240_000}}, separators=(",", ":"))
        bulk = f'{{"update":{{"_id":"1"}}}}\n{body}\n' * 4
        future = executor.submit((admin if IS_CONTROL else writer).send_request, "POST", "/listings/_bulk", bulk)
        latencies = []
        while not future.done():
            start_time = time.monotonic()
            writer.send_request("PUT", "/other/_doc/1", {"price": 1})
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.05)
        print(f"longest single write: {max(latencies):.1f} s; bulk: {str(future.result().body)[-150:]}")
        return [f"a single write took {max(latencies):.1f} s"] if max(latencies) > 10 else []


run_reproduction(reproduce)
