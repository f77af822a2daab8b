"""P3: after a rebuild that links files, scores use the field lengths of the previous generation.

A linked segment has the id of its source, and a node caches field lengths by segment id. The script changes the
analyzer of a small field, deletes documents, and compares the scores with those of a directly loaded index.
With --control, the rebuild has the source home, so it links nothing. TIDEMARK_URL selects a running cluster.
"""

import json
import os
import random
import time
from contextlib import ExitStack

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import index_documents, require_status, wait_for_rebuild_state

DOCUMENT_COUNT = 2000
WORDS = ["the", "of", "and", "a", "red", "coat", "wool", "table"]


def create_mappings(analyzer: str) -> dict:
    return {"dynamic": "false", "properties": {"title": {"type": "text", "analyzer": analyzer}}}


def get_top_score(url: str, index: str) -> float:
    body = {"query": {"match": {"title": "red coat"}}, "size": 1, "_source": False}
    return require_status(send_request("POST", f"{url}/{index}/_search", body), 200)["hits"]["max_score"]


def rebuild_index(url: str, index: str, body: dict) -> None:
    require_status(send_request("POST", f"{url}/{index}/_rebuild", body), 202)
    wait_for_rebuild_state(url, index, "active")


def compare_scores(url: str) -> list[str]:
    index, expected_index = f"rebuilt-{os.getpid()}", f"loaded-{os.getpid()}"
    generator = random.Random(1)
    documents = [
        (str(number), {"title": " ".join(generator.choices(WORDS, k=8)), "padding": generator.randbytes(500).hex()})
        for number in range(DOCUMENT_COUNT)
    ]
    settings = {"number_of_shards": 1, "number_of_replicas": 2}
    for name, analyzer in ((index, "standard"), (expected_index, "stop")):
        body = {"settings": settings, "mappings": create_mappings(analyzer)}
        require_status(send_request("PUT", f"{url}/{name}", body), 200)
        index_documents(url, name, documents)
    # This first rebuild puts every document into a segment on disk.
    rebuild_index(url, index, {})
    time.sleep(3)
    rebuild_index(url, index, {"mappings": create_mappings("stop"), "source": "home" if IS_CONTROL else "local"})
    deletes = "".join(json.dumps({"delete": {"_id": str(number)}}) + "\n" for number in range(0, DOCUMENT_COUNT, 10))
    for name in (index, expected_index):
        require_status(send_request("POST", f"{url}/{name}/_bulk?refresh=true", deletes), 200)
    scores, expected_score = {get_top_score(url, index) for _ in range(12)}, get_top_score(url, expected_index)
    for name in (index, expected_index):
        send_request("DELETE", f"{url}/{name}")
    return [] if scores == {expected_score} else [f"the top scores are {scores}, expected {expected_score}"]


def reproduce() -> list[str]:
    with ExitStack() as stack:
        return compare_scores(os.environ.get("TIDEMARK_URL") or stack.enter_context(Cluster("--regions", 1)).get_url())


run_reproduction(reproduce)
