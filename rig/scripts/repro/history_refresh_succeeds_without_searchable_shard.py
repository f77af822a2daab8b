"""WR-15, RD-13: refreshes and index creation report success although the region cannot search the shard.

One node is dead, and an index has three shards without a second copy. Expected: a write with refresh=true, _refresh and
PUT /{index} either make the write or index readable, or report a failure. --control kills no node.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import create_bulk_body


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, violations = cluster.get_url(), []
        if not IS_CONTROL:
            cluster.run_local("kill", "us-east-1")
        time.sleep(2)
        cases = [
            (
                "PUT",
                "/listings?timeout=3s",
                {"settings": {"number_of_shards": 3, "number_of_replicas": 0}},
                lambda body: body["shards_acknowledged"],
            ),
            (
                "POST",
                "/listings/_bulk?refresh=true&timeout=3s",
                create_bulk_body(range(30), 4),
                lambda body: not body["errors"],
            ),
            ("POST", "/listings/_refresh?timeout=3s", None, lambda body: body["_shards"]["failed"] == 0),
        ]
        for method, path, body, reports_success in cases:
            response = send_request(method, url + path, body)
            search_status = send_request("GET", f"{url}/listings/_count").status
            if response.status == 200 and reports_success(response.body) and search_status != 200:
                violations.append(f"{method} {path} reported success, and the next search got {search_status}")
        return violations


run_reproduction(reproduce)
