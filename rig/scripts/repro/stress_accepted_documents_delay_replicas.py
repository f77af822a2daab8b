"""BR-02: documents just within the limit on analysis are searchable over 3 s after their acknowledgement.

It finds the longest run of unclosed tags that `html_strip` accepts, and saves one bulk of them, beside small writes to
another index. --control uses closed tags. --trigrams uses one long token under an `ngram` filter, and --stemmers
plain text under 30 stemmers.
"""

import json
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import PeriodicRequests, compute_max_lag, create_index
from rebuild_support import require_status

DOCUMENT_COUNT = 100
MAX_LAG_SECONDS = 3


def select_variant() -> tuple[dict, str, range]:
    """Returns the analyzer, the text that a document repeats, and the repetition counts to try."""
    if "--trigrams" in sys.argv:
        return {"tokenizer": "keyword", "filter": ["trigrams"]}, "wool coat ", range(4_000, 0, -100)
    if "--stemmers" in sys.argv:
        return {"tokenizer": "standard", "filter": ["porter_stem"] * 30}, "woolen coats ", range(70_000, 0, -5_000)
    counts = range(12_000, 0, -500)
    return {"tokenizer": "standard", "char_filter": ["html_strip"]}, "<b>" if IS_CONTROL else "<?", counts


def find_accepted_source(url: str, text: str, repetition_counts: range) -> dict:
    for repetition_count in repetition_counts:
        source = {"description": text * repetition_count}
        if send_request("PUT", f"{url}/_doc/probe?refresh=true", source).status == 201:
            return source
    raise RuntimeError("no document is accepted")


def reproduce() -> list[str]:
    analyzer, text, repetition_counts = select_variant()
    analysis = {
        "filter": {"trigrams": {"type": "ngram", "min_gram": 3, "max_gram": 3}},
        "analyzer": {"default": analyzer},
    }
    definition = {
        "settings": {"number_of_shards": 1, "analysis": analysis},
        "mappings": {"properties": {"description": {"type": "text"}}},
    }
    with Cluster("--regions", 1) as cluster:
        url, other_url = f"{cluster.get_url()}/items", f"{cluster.get_url()}/other"
        require_status(send_request("PUT", url, definition), 200)
        create_index(cluster.get_url(), "other")
        item = '{"index":{}}\n' + json.dumps(find_accepted_source(url, text, repetition_counts)) + "\n"
        body = item * min(DOCUMENT_COUNT, 10_000_000 // len(item))
        with (
            PeriodicRequests(lambda i: send_request("PUT", f"{other_url}/_doc/{i}", {"price": i}), 0.1) as writes,
            PeriodicRequests(lambda _: send_request("GET", f"{other_url}/_count"), 0.1) as reads,
        ):
            items = require_status(send_request("POST", f"{url}/_bulk?timeout=120s", body, 130), 200)["items"]
            start_time = time.monotonic()
            seq_nos = [item["index"]["_seq_no"] for item in items if "_seq_no" in item["index"]]
            count_url = f"{url}/_count?min_watermark={max(seq_nos)}"
            wait_until(lambda: send_request("GET", count_url).status == 200, 120, 0.05)
            lag = time.monotonic() - start_time
        other_lag = compute_max_lag(writes.samples, reads.samples)
        other_latency = max(write.end - write.start for write in writes.samples)
        summary = (
            f"{len(seq_nos)} saved documents of {len(item)} bytes were searchable after {lag:.1f} s; the other writes"
            f" were saved within {other_latency:.1f} s, and searchable {other_lag:.1f} s later"
        )
        print(summary)
        return [summary] if max(lag, other_lag, other_latency) > MAX_LAG_SECONDS else []


run_reproduction(reproduce)
