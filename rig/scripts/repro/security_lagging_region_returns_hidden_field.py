#!/usr/bin/env python3
"""Bug 540 (remainder): a connected region over 5 s behind returns a field after home has hidden it (SC-11, SE-04).

docs/rebuilds.md: "A new _source filter applies in every connected region before the first cutover." us-west replays a
backlog over a link of 1 Mbit/s while PUT _mapping hides seller_phone. Expected: once that request is acknowledged, no
connected region returns the field. --cut disconnects us-west instead, which the manual permits. --control has no backlog.
"""

import json
import os
import sys
import time

from access_support import create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction, wait_until

HIDDEN_VALUE = "+15550100"
BACKLOG_DOCUMENT_COUNT = 800
RANDOM_BYTES_PER_DOCUMENT = 4_000
MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}}}


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 2) as cluster:
        admin, remote_reader = create_client(cluster, "admin"), create_client(cluster, "read", "us-west")
        for index in ("listings", "photos"):
            admin.require_success("PUT", f"/{index}", {"settings": {"number_of_shards": 1}, "mappings": MAPPINGS})
        admin.require_success("PUT", "/listings/_doc/1", {"title": "coat", "seller_phone": HIDDEN_VALUE})
        if not wait_until(lambda: remote_reader.send_request("GET", "/listings/_doc/1").status == 200, 30):
            raise RuntimeError("us-west does not serve the document within 30 s")

        def get_remote_status() -> dict:
            return admin.require_success("GET", "/_replication")["regions"]["us-west"]

        if "--cut" in sys.argv and not IS_CONTROL:
            cluster.run_local("cut", "us-west")
        else:
            cluster.run_local("limit", "us-west", "--bandwidth", "1mbit")
        if not IS_CONTROL:
            lines = [
                '{"index":{}}\n' + json.dumps({"image": os.urandom(RANDOM_BYTES_PER_DOCUMENT).hex()}) + "\n"
                for _ in range(BACKLOG_DOCUMENT_COUNT)
            ]
            admin.require_success("POST", "/photos/_bulk?priority=normal", "".join(lines))
            if not wait_until(lambda: (get_remote_status()["lag_ms"] or 10**9) > 6_000, 30):
                raise RuntimeError(f"us-west is not 6 s behind: {get_remote_status()}")
        response = admin.send_request(
            "PUT", "/listings/_mapping?timeout=90s", {"_source": {"excludes": ["seller_phone"]}}, 100
        )
        acknowledged_time, remote_status = time.monotonic(), get_remote_status()
        print(
            f"PUT _mapping: {response.body}; us-west: state={remote_status['state']}, lag_ms={remote_status['lag_ms']}"
        )
        if response.status != 200 or not response.body["acknowledged"]:
            return []
        last_leak = None
        while time.monotonic() - acknowledged_time < 40:
            document = remote_reader.send_request("GET", "/listings/_doc/1")
            if HIDDEN_VALUE in json.dumps(document.body):
                last_leak = (time.monotonic() - acknowledged_time, document.body)
            elif document.status == 200:
                break
            time.sleep(0.2)
        if not last_leak:
            return []
        return [
            f"us-west ({remote_status['state']}) returned the field {last_leak[0]:.1f} s after the acknowledgement: {last_leak[1]}"
        ]


if __name__ == "__main__":
    run_reproduction(reproduce)
