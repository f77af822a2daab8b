"""OP-18, RD-01: replicas disagree on a document that earlier releases indexed under other limits.

Release 0.1.0 saves a banned listing while one node is down. By default it has 2,100,000 tokens, and 0.2.0 replays it
unindexed on that node before the upgrade. With --oversized it has 16,800,000 tokens, and this build replays it.
Needs TIDEMARK_FIRST_HOME (0.1.0) and TIDEMARK_PREVIOUS_HOME (0.2.0). --control saves a short listing.
"""

import os
import sys
import time
from collections import Counter
from pathlib import Path

from harness import IS_CONTROL, run_reproduction
from upgrade_support import Deployment, get_previous_home, require_status

IS_OVERSIZED = "--oversized" in sys.argv
TEXT_FIELD = {"type": "text", "analyzer": "prefixes"}
MULTI_FIELDS = {f"copy{number}": TEXT_FIELD for number in range(23 if IS_OVERSIZED else 2)}
DEFINITION = {
    "settings": {
        "number_of_shards": 1,
        "number_of_replicas": 2,
        "analysis": {
            "filter": {"prefixes": {"type": "edge_ngram", "min_gram": 1, "max_gram": 15}},
            "analyzer": {"prefixes": {"tokenizer": "standard", "filter": ["prefixes"]}},
        },
    },
    "mappings": {"properties": {"status": {"type": "keyword"}, "description": {**TEXT_FIELD, "fields": MULTI_FIELDS}}},
}
SOURCE = {"status": "banned", "description": "abcdefghijklmn " * (10 if IS_CONTROL else 50_000)}


def wait_for_commits(deployment: Deployment) -> None:
    """A replica flushes and commits only while it receives records."""
    for _ in range(20):
        require_status(deployment.send_request("PUT", "/listings/_doc/plain", {"status": "active"}), 200, 201)
        time.sleep(1)


def count_answers(deployment: Deployment, query: dict) -> Counter:
    """Returns how many of 60 searches had each number of hits. A distinct size bypasses the response cache."""
    hit_counts: Counter = Counter()
    for number in range(60):
        body = {"query": query, "size": 10 + number, "_source": False}
        response = deployment.send_request("POST", "/listings/_search", body, deployment.node_names[number % 3])
        hit_counts[len(require_status(response, 200).body["hits"]["hits"])] += 1
    return hit_counts


def reproduce() -> list[str]:
    with Deployment() as deployment:
        deployment.start_nodes(Path(os.environ["TIDEMARK_FIRST_HOME"]) / "bin/tidemark")
        deployment.require_green()
        require_status(deployment.send_request("PUT", "/listings", DEFINITION), 200)
        require_status(deployment.send_request("PUT", "/listings/_doc/plain?refresh=true", {"status": "active"}), 201)
        time.sleep(7)
        deployment.stop_node("east-3")
        time.sleep(7)
        require_status(deployment.send_request("PUT", "/listings/_doc/long?refresh=true", SOURCE), 201)
        wait_for_commits(deployment)
        deployment.stop_nodes()
        if not IS_OVERSIZED:
            deployment.start_nodes(get_previous_home() / "bin/tidemark")
            deployment.require_green()
            wait_for_commits(deployment)
            deployment.stop_nodes()
        deployment.start_nodes()
        deployment.require_green()
        by_status = count_answers(deployment, {"term": {"status": "banned"}})
        by_text = count_answers(deployment, {"term": {"description": "abc"}})
        summary = f"searches by hit count: status {dict(by_status)}, description {dict(by_text)}"
        print(summary)
        is_exact = set(by_status) == {1} and (len(by_text) == 1 if IS_OVERSIZED else set(by_text) == {1})
        return [] if is_exact else [summary]


run_reproduction(reproduce)
