"""Analysis that is bounded for each text still stalls a region, dry runs and searches (BR-02, WR-19, RB-09, SE-07).

Case saved_documents: four documents of 24 kB for `html_strip` are within the step limit. Expected: a write to another index is
searchable within 3 s. Case dry_run: a dry run of 500 small documents that are each above the step limit. Expected: once it has
ended, a dry run of another index is answered. Case rebuild: the same as a rebuild. Expected: it fails, and another index can be
rebuilt. Case search: 5 clauses of 24 kB. Expected: an answer soon after `timeout: 1s`.

Name cases on the command line to run only those. --control uses closed tags, and a pattern of 1 group, not 45.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import get_rebuild_state, index_documents, require_status

MAPPINGS = {"properties": {"description": {"type": "text"}}}
HTML_ANALYSIS = {"analyzer": {"default": {"tokenizer": "standard", "char_filter": ["html_strip"]}}}
HTML_TEXT = "<b>" * 8_000 if IS_CONTROL else "<?" * 12_000
PATTERN_ANALYSIS = {
    "filter": {"replace": {"type": "pattern_replace", "pattern": "(|)" * (1 if IS_CONTROL else 45) + "\\z\\A"}},
    "analyzer": {"default": {"tokenizer": "standard", "filter": ["replace"]}},
}


def create_indexes(url: str, analysis: dict) -> None:
    for index, settings in ("items", {"analysis": analysis}), ("other", {}):
        definition = {"settings": {"number_of_shards": 1, **settings}, "mappings": MAPPINGS}
        require_status(send_request("PUT", f"{url}/{index}", definition), 200)
        index_documents(url, index, ((str(number), {"description": "wool coat " * 50}) for number in range(500)))


def measure_lag(url: str) -> float:
    """Returns the seconds from the acknowledgement of a write to index other until it is searchable."""
    seq_no = require_status(send_request("PUT", f"{url}/other/_doc/1", {"description": "sold"}), 200)["_seq_no"]
    start = time.monotonic()
    wait_until(lambda: send_request("GET", f"{url}/other/_count?min_watermark={seq_no}").status == 200, 60, 0.02)
    return time.monotonic() - start


def check_saved_documents(url: str) -> list[str]:
    create_indexes(url, HTML_ANALYSIS)

    def save_document(number: int) -> float:
        response = send_request("PUT", f"{url}/items/_doc/{number}", {"description": HTML_TEXT})
        if response.status in (400, 429):
            return 0
        count_url = f"{url}/items/_count?min_watermark={require_status(response, 200)['_seq_no']}"
        start = time.monotonic()
        wait_until(lambda: send_request("GET", count_url).status == 200, 90, 0.05)
        return round(time.monotonic() - start, 1)

    with ThreadPoolExecutor(4) as pool:
        writes = [pool.submit(save_document, number) for number in range(4)]
        other_lags = [measure_lag(url)]
        while not all(write.done() for write in writes):
            other_lags.append(measure_lag(url))
    lags = [write.result() for write in writes]
    summary = (
        f"saved documents were searchable after {lags} s, and writes to another index after {max(other_lags):.1f} s"
    )
    print(summary)
    return [summary] if max(lags + other_lags) > 3 else []


def check_dry_run(url: str) -> list[str]:
    create_indexes(url, {})
    body = {"settings": {"analysis": PATTERN_ANALYSIS}}
    response = send_request("POST", f"{url}/items/_rebuild/_dry_run?timeout=10s", body)
    print(f"dry run: {response.status} {str(response.body)[:200]}")
    response = send_request("POST", f"{url}/other/_rebuild/_dry_run", {}, timeout=40)
    return [] if response.status == 200 else [f"a later dry run of another index got {response.status}"]


def check_rebuild(url: str) -> list[str]:
    create_indexes(url, {})
    require_status(
        send_request(
            "POST", f"{url}/items/_rebuild", {"settings": {"analysis": PATTERN_ANALYSIS, "number_of_shards": 3}}
        ),
        202,
    )
    violations = []
    if not wait_until(lambda: get_rebuild_state(url, "items") in ("failed", "active"), 30):
        violations.append(f"after 30 s the rebuild is {get_rebuild_state(url, 'items')}")
        print(f"abort: {send_request('DELETE', f'{url}/items/_rebuild').status}")
    if (lag := max(measure_lag(url) for _ in range(5))) > 3:
        violations.append(f"a write to another index was searchable after {lag:.1f} s")
    require_status(send_request("POST", f"{url}/other/_rebuild", {}), 202)
    if not wait_until(lambda: get_rebuild_state(url, "other") == "active", 30):
        violations.append(
            f"after 30 s a later rebuild of 500 documents of another index is {get_rebuild_state(url, 'other')}"
        )
    return violations


def check_search(url: str) -> list[str]:
    create_indexes(url, HTML_ANALYSIS)
    clauses = [{"match": {"description": f"{HTML_TEXT}{number}"}} for number in range(5)]
    start = time.monotonic()
    response = send_request("POST", f"{url}/items/_search", {"timeout": "1s", "query": {"bool": {"should": clauses}}})
    seconds = time.monotonic() - start
    return [f"a search with timeout 1s got {response.status} after {seconds:.1f} s"] if seconds > 3 else []


def reproduce() -> list[str]:
    cases = {
        "saved_documents": check_saved_documents,
        "dry_run": check_dry_run,
        "rebuild": check_rebuild,
        "search": check_search,
    }
    violations = []
    for name in [name for name in cases if name in sys.argv] or cases:
        with Cluster("--regions", 1) as cluster:
            violations += [f"{name}: {violation}" for violation in cases[name](cluster.get_url())]
            for node in cluster.read_endpoints()["nodes"]:
                cluster.run_local("kill", node, check=False)
    return violations


run_reproduction(reproduce)
