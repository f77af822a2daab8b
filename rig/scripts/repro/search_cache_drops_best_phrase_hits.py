#!/usr/bin/env python3
"""SE-12, SE-01: once its field is in the search cache, a `match_phrase` omits the best hits, at the same watermark.

The index analyzer has `keyword_repeat` and a stemmer, so a word that equals its stem occurs twice at one position.
--control adds `remove_duplicates`. --no-cache keeps the analyzer and disables the search cache; it also exits with 0.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from search_support import Index

TOKEN_FILTERS = ["lowercase", "keyword_repeat", "porter_stem", *(["remove_duplicates"] if IS_CONTROL else [])]
CLUSTER_OPTIONS = ["--set", "search.postings_cache_ratio=0"] if "--no-cache" in sys.argv else []
EXPECTED_IDS = [f"best-{number}" for number in range(10)]


def reproduce() -> list[str]:
    with Cluster("--regions", 1, *CLUSTER_OPTIONS) as cluster:
        properties = {"title": {"type": "text", "analyzer": "stems", "search_analyzer": "standard"}}
        analysis = {"analyzer": {"stems": {"tokenizer": "standard", "filter": TOKEN_FILTERS}}}
        index = Index(cluster.get_url(), "listings", properties, {"analysis": analysis})
        index.write_documents((number, {"title": "red shoes with white laces in a box"}) for number in range(14000))
        index.write_documents((document_id, {"title": "red shoes"}) for document_id in EXPECTED_IDS)
        query = {"match_phrase": {"title": "red shoes"}}
        min_score = index.run_search({"query": query})["hits"]["max_score"] * 0.99
        scored_query = {"function_score": {"query": query, "min_score": min_score}}
        initial_count = index.count_documents(scored_query)
        index.wait_for_flush()
        violations = []
        for attempt in range(30):
            # A distinct timeout bypasses the response cache.
            result = index.run_search({"query": query, "timeout": f"{20000 + attempt}ms"})
            ids = [hit["_id"] for hit in result["hits"]["hits"]]
            summary = f"search {attempt} at watermark {result['_replication']['watermark']}: {ids}"
            print(summary)
            if ids != EXPECTED_IDS:
                violations.append(f"{summary}, expected {EXPECTED_IDS}")
                break
            time.sleep(0.1)
        if (count := index.count_documents(scored_query)) != initial_count:
            violations.append(f"the count under min_score changed from {initial_count} to {count}")
        return violations


run_reproduction(reproduce)
