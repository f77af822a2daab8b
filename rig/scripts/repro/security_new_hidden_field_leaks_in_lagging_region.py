#!/usr/bin/env python3
"""A field that was added together with its _source.excludes is returned by a region that has not switched (SE-04).

The index is strict. One acknowledged PUT _mapping adds seller_phone and hides it. Home then accepts the field, although
us-west still serves the generation that neither permits nor hides it. It is cut off during the change.
--control writes the field after us-west has switched.
"""

import json
import os
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from security_support import require_success
from stress_support import load_documents

PROPERTIES = {"title": {"type": "text"}}
ADDITIONS = {
    "_source": {"excludes": ["seller_phone"]},
    "properties": {"seller_phone": {"type": "object", "enabled": False}},
}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, remote_url = cluster.get_url(), cluster.get_url("us-west")
        mappings = {"dynamic": "strict", "properties": PROPERTIES}
        require_success(send_request("PUT", f"{home_url}/listings", {"mappings": mappings}))
        load_documents(home_url, "listings", ({"title": os.urandom(120).hex(" ", 3)} for _ in range(30_000)))
        require_success(send_request("POST", f"{remote_url}/listings/_refresh"))
        cluster.run_local("cut", "us-west")
        print(send_request("PUT", f"{home_url}/listings/_mapping?timeout=90s", ADDITIONS, timeout=100).body)

        def has_switched(url: str) -> bool:
            return send_request("GET", f"{url}/listings/_mapping").headers.get("x-tidemark-generation") == "2"

        if IS_CONTROL:
            cluster.run_local("heal")
        if not wait_until(lambda: has_switched(home_url) and (not IS_CONTROL or has_switched(remote_url)), 120):
            raise RuntimeError("generation 2 is not served within 120 s")
        write = send_request("PUT", f"{home_url}/listings/_doc/new", {"title": "lamp", "seller_phone": "+15550100"})
        print(f"write: status={write.status}")
        cluster.run_local("heal")
        if write.status != 201:
            return []
        target = f"/listings/_doc/new?min_watermark={write.body['_seq_no']}"
        print(f"home: {send_request('GET', home_url + target).body}")
        leaks = []
        for _ in range(600):
            response = send_request("GET", remote_url + target)
            if "+15550100" in json.dumps(response.body):
                leaks.append((time.monotonic(), response.body))
            elif response.status == 200:
                break
            time.sleep(0.1)
        if not leaks:
            return []
        return [f"us-west returned seller_phone for {leaks[-1][0] - leaks[0][0]:.1f} s: {leaks[-1][1]}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
