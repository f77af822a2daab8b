"""RB-10, RD-01: a preview answers from a generation that has stored a document unindexed.

The new mapping rejects one stored document. Until the rebuild's failure reaches the region, a preview gets 200, and
treats every field of that document as absent. Expected: the right hits, 404 or 503. In the control the document fits.
"""

import time
from collections import Counter

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import get_rebuild_state, index_documents, require_status

ROUND_COUNT = 12
OLD_PROPERTIES = {"status": {"type": "keyword"}}
REBUILD = {"cutover": "manual", "mappings": {"properties": {**OLD_PROPERTIES, "size": {"type": "long"}}}}
SEARCH = {"query": {"bool": {"must_not": {"term": {"status": "banned"}}}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "250ms") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        require_status(send_request("PUT", f"{home_url}/listings", {"mappings": {"properties": OLD_PROPERTIES}}), 200)
        banned_source = {"status": "banned", "size": 44 if IS_CONTROL else "XL"}
        index_documents(region_url, "listings", [("open", {"status": "open", "size": 38}), ("banned", banned_source)])
        violations = []
        for _ in range(ROUND_COUNT):
            started = require_status(send_request("POST", f"{home_url}/listings/_rebuild", REBUILD), 202)
            generation, deadline = started["generation"], time.monotonic() + 2
            answer_counts: Counter = Counter()
            while time.monotonic() < deadline:
                for url in (home_url, region_url):
                    response = send_request("POST", f"{url}/listings/_search?generation={generation}", SEARCH)
                    if response.status == 200:
                        answer_counts[tuple(sorted(hit["_id"] for hit in response.body["hits"]["hits"]))] += 1
            print(f"generation {generation} is {get_rebuild_state(home_url, 'listings')}; hits: {dict(answer_counts)}")
            violations += [
                f"{count} previews of generation {generation} with must_not status:banned returned the ids {ids}"
                for ids, count in answer_counts.items()
                if ids != ("open",)
            ]
            send_request("DELETE", f"{home_url}/listings/_rebuild")
        return violations


run_reproduction(reproduce)
