#!/usr/bin/env python3
"""WR-27: a replayed script fails, and undoes a sale, because the document has an unrelated dotted key.

Expected: the state [sold] after the replay. --control omits the dotted key.
"""

from clients_feed_support import create_cluster
from harness import IS_CONTROL, run_reproduction, send_request

BODIES = [
    {"doc": {"state": "open"}},
    {"script": "ctx._source.state = 'sold'; ctx._source.sale.buyer.name = 'anna'"},
    {"script": {"source": "ctx._source.sale = params.sale", "params": {"sale": {}}}},
]


def reproduce() -> list[str]:
    with create_cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/listings"
        send_request("PUT", url, {})
        send_request("PUT", f"{url}/_doc/1", {"sale": {"buyer": {}}, "size" if IS_CONTROL else "9.5": 1})
        first, second = (
            [send_request("POST", f"{url}/_update/1?refresh=true", body).status for body in BODIES] for _ in range(2)
        )
        if first != [200] * len(BODIES):
            raise RuntimeError(f"expected status 200 for each update of the first pass, got {first}")
        state = send_request("GET", f"{url}/_doc/1").body["_source"]["state"]
        return [] if state == "sold" else [f"the replay got {second}; expected the state [sold], got [{state}]"]


run_reproduction(reproduce)
