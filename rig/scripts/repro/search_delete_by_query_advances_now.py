#!/usr/bin/env python3
"""SE-16: each page of _delete_by_query evaluates `now` again.

The groups "first" and "last" have equal expires_at values, 20 ms apart. 20,000 matches lie between them in _seq_no
order. With one value of `now`, both groups lose the same number of documents.
--control replaces `now` with the client's time.
"""

import time

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster, require_success

GROUP_SIZE = 9000
INTERVAL_MILLIS = 20
FILLER_COUNT = 20_000


def get_epoch_millis() -> int:
    return int(time.time() * 1000)


def check_operator(gateway_url: str, operator: str, filler_millis: int) -> list[str]:
    index = Index(gateway_url, f"listings-{operator}", {"group": {"type": "keyword"}, "expires_at": {"type": "date"}})
    start_millis = get_epoch_millis()
    timestamps = [start_millis + number * INTERVAL_MILLIS for number in range(GROUP_SIZE)]
    for group, values in (("first", timestamps), ("filler", [filler_millis] * FILLER_COUNT), ("last", timestamps)):
        sources = ({"group": group, "expires_at": value} for value in values)
        index.write_documents((f"{group}-{number}", source) for number, source in enumerate(sources))
    index.count_documents()
    query = {"range": {"expires_at": {operator: get_epoch_millis() if IS_CONTROL else "now"}}}
    result = require_success(index.send_once("_delete_by_query", {"query": query}, "&refresh=true"))
    first_count, last_count = (GROUP_SIZE - index.count_documents({"term": {"group": g}}) for g in ("first", "last"))
    if not 0 < first_count < GROUP_SIZE:
        raise RuntimeError(f"expected 0 < first_count < {GROUP_SIZE}, got {first_count}")
    summary = (
        f"{query} took {result['took']} ms, and deleted {first_count} of group first and {last_count} of group last"
    )
    print(summary)
    return [] if first_count == last_count else [summary]


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        return check_operator(cluster.get_url(), "lt", 1) + check_operator(
            cluster.get_url(), "gt", 2 * get_epoch_millis()
        )


run_reproduction(reproduce)
