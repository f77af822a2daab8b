#!/usr/bin/env python3
"""WR-27: a replayed script fails, and undoes a sale, because it assigns a dotted key below a parent that is now cleared.

Expected: the state [sold] after the replay. --control assigns the key [9] instead of [9.5].
"""

from clients_feed_support import create_cluster
from harness import IS_CONTROL, run_reproduction, send_request

SIZE_KEY = "9" if IS_CONTROL else "9.5"
BODIES = [
    {"doc": {"state": "open"}},
    {"script": f"ctx._source.state = 'sold'; ctx._source.stock['{SIZE_KEY}'] = 0"},
    {"doc": {"stock": None}},
]


def reproduce() -> list[str]:
    with create_cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/listings"
        send_request("PUT", url, {})
        send_request("PUT", f"{url}/_doc/1", {"stock": {SIZE_KEY: 1}})
        first, second = ([send_request("POST", f"{url}/_update/1?refresh=true", b) for b in BODIES] for _ in range(2))
        if any(response.status != 200 for response in first):
            raise RuntimeError(f"expected status 200 for each update of the first pass, got {first}")
        state = send_request("GET", f"{url}/_doc/1").body["_source"]["state"]
        errors = [response.body["error"]["reason"] for response in second if response.status != 200]
        return [] if state == "sold" else [f"the replay got {errors}; expected the state [sold], got [{state}]"]


run_reproduction(reproduce)
