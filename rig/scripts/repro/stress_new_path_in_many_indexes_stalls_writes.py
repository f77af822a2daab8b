#!/usr/bin/env python3
"""One bulk that adds an unmapped key to many indexes writes the whole catalog once for each of them (BR-02, WR-19, WR-18).

200 indexes have 40 text fields each, which is a fifth of the 4 MiB that all definitions may have. One bulk of 20 kB has one
document for each index, with a key that no mapping names.

Expected: every node keeps running, and a write to another index is saved and searchable within 3 s.
Got: the bulk takes about 35 s, and those writes get 503 or 504 meanwhile. --control sends the same bulk without that key.
"""

import json
import time

from features_support import create_cluster, create_index, list_out_of_memory_nodes
from harness import IS_CONTROL, run_reproduction, send_request
from library_support import log_step, require_condition, wait_for_green
from search_support import require_success
from stress_probe_support import WriteProbe

INDEX_NAMES = [f"shop-{number}" for number in range(200)]
TEXT_FIELD = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
MAPPINGS = {"properties": {f"attribute_{number}": TEXT_FIELD for number in range(40)}}


def send_bulk(url: str, source: dict) -> None:
    body = "".join(
        f"{json.dumps({'index': {'_index': name, '_id': '1'}})}\n{json.dumps(source)}\n" for name in INDEX_NAMES
    )
    start_time = time.monotonic()
    response = send_request("POST", f"{url}/_bulk?refresh=true", body, timeout=45)
    statuses = (
        {item["index"]["status"] for item in response.body["items"]} if response.status == 200 else response.status
    )
    log_step(
        f"the bulk of {len(body)} bytes with the keys {list(source)} got {statuses} after {time.monotonic() - start_time:.1f} s"
    )


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        url = cluster.get_url()
        for name in INDEX_NAMES:
            require_success(create_index(f"{url}/{name}", MAPPINGS, {"number_of_replicas": 0}))
        send_bulk(url, {"attribute_0": "coat"})
        require_condition(wait_for_green(url), "the cluster is green")
        with WriteProbe(url, "timeout=10s&refresh=wait_for") as probe:
            time.sleep(2)
            send_bulk(url, {"attribute_0": "wool coat", **({} if IS_CONTROL else {"imported_at": 1})})
            time.sleep(5)
        return probe.list_violations(3) + [
            f"{node} ended with an OutOfMemoryError" for node in list_out_of_memory_nodes(cluster)
        ]


if __name__ == "__main__":
    run_reproduction(reproduce)
