"""BR-11, BR-12: a change of the shard count of an index with a large synonym list stalls replication for all indexes.

A relay encodes each catalog record, which holds the definitions of all generations, once for each shard subscription,
on its event loop. The rebuilt index has 100 documents. A second, small index measures the time from a saved write to
its visibility. With --control, the synonym list has 10 rules in place of 20,000 (1.7 MB).
"""

import random
import string
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import get_rebuild_state, index_documents, require_status

RULE_COUNT = 10 if IS_CONTROL else 20_000
OLD_SHARD_COUNT = 48
NEW_SHARD_COUNT = 96
MAX_VISIBILITY_SECONDS = 15
REBUILD_TIMEOUT_SECONDS = 90


def create_definition() -> dict:
    generator = random.Random(1)

    def create_phrase() -> str:
        return " ".join("".join(generator.choices(string.ascii_lowercase, k=12)) for _ in range(3))

    rules = [f"{create_phrase()} => {create_phrase()}" for _ in range(RULE_COUNT)]
    analysis = {
        "filter": {"synonyms": {"type": "synonym_graph", "synonyms": rules}},
        "analyzer": {"queries": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]}},
    }
    return {
        "settings": {"number_of_shards": OLD_SHARD_COUNT, "analysis": analysis},
        "mappings": {"properties": {"title": {"type": "text", "search_analyzer": "queries"}}},
    }


def measure_visibility_seconds(url: str, read_statuses: list[int]) -> float:
    """Writes to the index probe, and returns the seconds until a read includes the write; 0 if it was not saved."""
    response = send_request("POST", f"{url}/probe/_doc", {})
    if response.status != 201:
        return 0
    start_time = time.monotonic()

    def is_visible() -> bool:
        read_statuses.append(send_request("GET", f"{url}/probe/_count?min_watermark={response.body['_seq_no']}").status)
        return read_statuses[-1] == 200

    wait_until(is_visible, 4 * MAX_VISIBILITY_SECONDS)
    return time.monotonic() - start_time


def reproduce_bug() -> list[str]:
    with Cluster("--regions", 1, "--heap", "1g") as cluster:
        url = cluster.get_url()
        require_status(send_request("PUT", f"{url}/probe"), 200)
        response = send_request("PUT", f"{url}/listings?timeout=90s", create_definition(), timeout=120)
        if response.status == 400:
            return []
        require_status(response, 200)
        index_documents(url, "listings", [(str(number), {"title": "wool coat"}) for number in range(100)])
        require_status(
            send_request("GET", f"{url}/_cluster/health?wait_for_status=green&timeout=90s", timeout=100), 200
        )
        print(f"visibility before the rebuild: {max(measure_visibility_seconds(url, []) for _ in range(5)):.1f} s")

        body = {"settings": {"number_of_shards": NEW_SHARD_COUNT}, "keep_previous": "1h"}
        response = send_request("POST", f"{url}/listings/_rebuild?timeout=90s", body, timeout=120)
        if response.status == 400:
            return []
        require_status(response, 202)
        start_time = time.monotonic()
        read_statuses: list[int] = []
        max_visibility_seconds = 0.0
        state = None
        while state != "active" and time.monotonic() - start_time < REBUILD_TIMEOUT_SECONDS:
            max_visibility_seconds = max(max_visibility_seconds, measure_visibility_seconds(url, read_statuses))
            state = get_rebuild_state(url, "listings")
            time.sleep(0.2)
        exhausted_nodes = [
            node for node in cluster.read_endpoints()["nodes"] if "java.lang.OutOfMemoryError" in cluster.read_log(node)
        ]
        summary = (
            f"rebuild state {state} after {time.monotonic() - start_time:.0f} s; a write to the other index was "
            f"invisible for {max_visibility_seconds:.1f} s; {read_statuses.count(503)} of {len(read_statuses)} reads "
            f"of it got 503; nodes with OutOfMemoryError: {exhausted_nodes}"
        )
        if state != "active" or exhausted_nodes or max_visibility_seconds > MAX_VISIBILITY_SECONDS:
            return [summary]
        print(summary)
    return []


run_reproduction(reproduce_bug)
