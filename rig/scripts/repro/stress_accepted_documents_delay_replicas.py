"""BR-02: documents just within the limit on analysis are searchable over 3 s after their acknowledgement.

It finds the longest run of unclosed tags that `html_strip` accepts, and saves one bulk of them. --control uses closed tags.
"""

import json
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import require_status

DOCUMENT_COUNT = 100
DEFINITION = {
    "settings": {
        "number_of_shards": 1,
        "analysis": {"analyzer": {"default": {"tokenizer": "standard", "char_filter": ["html_strip"]}}},
    },
    "mappings": {"properties": {"description": {"type": "text"}}},
}


def find_accepted_source(url: str) -> dict:
    for tag_count in range(12_000, 0, -500):
        source = {"description": ("<b>" if IS_CONTROL else "<?") * tag_count}
        if send_request("PUT", f"{url}/_doc/probe?refresh=true", source).status == 201:
            return source
    raise RuntimeError("no document is accepted")


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/items"
        require_status(send_request("PUT", url, DEFINITION), 200)
        body = ('{"index":{}}\n' + json.dumps(find_accepted_source(url)) + "\n") * DOCUMENT_COUNT
        items = require_status(send_request("POST", f"{url}/_bulk?timeout=120s", body, 130), 200)["items"]
        start_time = time.monotonic()
        seq_nos = [item["index"]["_seq_no"] for item in items if "_seq_no" in item["index"]]
        count_url = f"{url}/_count?min_watermark={max(seq_nos)}"
        wait_until(lambda: send_request("GET", count_url).status == 200, 120, 0.05)
        lag = time.monotonic() - start_time
        print(f"{len(seq_nos)} saved documents were searchable after {lag:.1f} s")
        return [f"saved documents were searchable after {lag:.1f} s"] if lag > 3 else []


run_reproduction(reproduce)
