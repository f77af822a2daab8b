"""Saved documents with many distinct terms exhaust the heap of index nodes while their index has a second generation.

Promises LM-07 and LM-10. Each document has under 1 MB and under 2,000,000 tokens, as in bugs 926 and 927. Expected: every node keeps
running, and all saved documents become searchable. With --nested the tokens are in `nested` objects. --heap SIZE defaults to 1g.
The bug shows with --nested --heap 512m.

With --control, no rebuild runs.
"""

import os
import random
import string
import sys
import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from stress_support import StressCluster, create_index, describe_response, encode_json, send_timed_request

DOCUMENT_COUNT = 4
IS_NESTED = "--nested" in sys.argv
TEXT_MAPPING = {"type": "text", "analyzer": "grams"}
SETTINGS = {
    "number_of_shards": 2,
    "number_of_replicas": 1,
    "analysis": {
        "tokenizer": {"grams": {"type": "ngram", "min_gram": 5, "max_gram": 6}},
        "analyzer": {"grams": {"tokenizer": "grams"}},
    },
}


def generate_document(seed: int) -> str:
    text = "".join(random.Random(seed).choices(string.ascii_letters + string.digits, k=950_000))
    parts = [{"text": text[start : start + 950]} for start in range(0, len(text), 950)]
    return encode_json({"reviews": parts if IS_NESTED else {"text": text}})


def count_documents(url: str) -> int:
    response = send_request("GET", f"{url}/listings/_count", timeout=5)
    return response.body["count"] if response.status == 200 else -1


def reproduce() -> list[str]:
    port_options = ["--first-port", port] if (port := os.environ.get("TIDEMARK_FIRST_PORT")) else []
    with StressCluster("--regions", 1, *port_options) as cluster:
        url = cluster.get_url()
        reviews = {"type": "nested" if IS_NESTED else "object", "properties": {"text": TEXT_MAPPING}}
        create_index(url, "listings", {"reviews": reviews}, SETTINGS)
        if not IS_CONTROL:
            body = {"settings": {"number_of_shards": 3}, "cutover": "manual"}
            if (response := send_request("POST", f"{url}/listings/_rebuild", body)).status != 202:
                raise RuntimeError(f"cannot start the rebuild: {describe_response(response)}")
            time.sleep(5)
        saved_count = 0
        for number in range(DOCUMENT_COUNT):
            response, seconds = send_timed_request("PUT", f"{url}/listings/_doc/{number}", generate_document(number))
            print(f"document {number} after {seconds} s: status={response.status}", flush=True)
            saved_count += response.status == 201
        wait_until(lambda: cluster.list_exited_nodes() or count_documents(url) >= saved_count, 120)
        if not wait_until(cluster.list_exited_nodes, timeout=15):
            document_count = count_documents(url)
            return [] if document_count >= saved_count else [f"document_count={document_count} of {saved_count}"]
        violations = [f"after {saved_count} saved documents, {cluster.describe_exits()}"]
        print(violations[0], flush=True)
        cluster.run_local("down", check=False)
        result = cluster.run_local("up", *cluster.up_options, check=False)
        if result.returncode != 0 or wait_until(cluster.list_exited_nodes, timeout=40):
            violations.append(f"after a restart, {cluster.describe_exits()}")
        return violations


run_reproduction(reproduce)
