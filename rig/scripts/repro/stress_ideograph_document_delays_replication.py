#!/usr/bin/env python3
"""141, BR-02: one accepted document of ideographs under `icu_transform` delays every index of the region past 3 s.

It saves the longest of several texts of 50,000 down to 5,000 random ideographs that home accepts under `Any-Latin`, beside
small writes to another index. Expected: every saved write is searchable within 3 s, whatever home accepts.
Got: both indexes lag by more. --control saves 500 ideographs.
"""

import random
import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import PeriodicRequests, compute_max_lag
from writes_support import Index, create_cluster, require_success

MAX_LAG_SECONDS = 3
IDEOGRAPH_COUNTS = [500] if IS_CONTROL else [50_000, 45_000, 40_000, 30_000, 20_000, 10_000, 5_000]
ANALYSIS = {
    "filter": {"latin": {"type": "icu_transform", "id": "Any-Latin; Latin-ASCII"}},
    "analyzer": {"latin": {"tokenizer": "whitespace", "filter": ["latin"]}},
}


def create_source(ideograph_count: int) -> dict:
    generator = random.Random(ideograph_count)
    return {"description": "".join(chr(generator.randrange(0x4E00, 0x9FA0)) for _ in range(ideograph_count))}


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        mappings = {"properties": {"description": {"type": "text", "analyzer": "latin"}}}
        listings = Index(cluster.get_url(), "listings", mappings, {"number_of_shards": 1, "analysis": ANALYSIS})
        other = Index(cluster.get_url(), "other", {"properties": {"price": {"type": "long"}}}, {"number_of_shards": 1})
        # Loads the transform's rules, and lets the JIT compiler compile it.
        for number in range(10):
            require_success(listings.send_write("PUT", f"_doc/warm-up-{number}?refresh=true", create_source(500)))
        with (
            PeriodicRequests(
                lambda number: send_request("PUT", f"{other.url}/_doc/{number}", {"price": 1}), 0.1
            ) as writes,
            PeriodicRequests(lambda _: send_request("GET", f"{other.url}/_count"), 0.1) as reads,
        ):
            for ideograph_count in IDEOGRAPH_COUNTS:
                if (response := listings.send_write("PUT", "_doc/1", create_source(ideograph_count))).status != 400:
                    break
            if response.status == 400:
                print(f"home refuses even {ideograph_count} ideographs")
                return []
            require_success(response)
            saved_time = time.monotonic()
            wait_until(lambda: send_request("GET", f"{listings.url}/_doc/1").status == 200, 90, 0.05)
            lag = time.monotonic() - saved_time
            time.sleep(1)
        other_lag = compute_max_lag(writes.samples, reads.samples)
    summary = f"{ideograph_count} ideographs were searchable {lag:.1f} s after the response; the other index lagged by {other_lag:.1f} s"
    print(summary)
    return [summary] if max(lag, other_lag) > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
