#!/usr/bin/env python3
"""Times each search feature on two servers: search-page-timings.py OPENSEARCH_URL TIDEMARK_URL DOCUMENT_COUNT

Prints the median latency in milliseconds of each, for the same requests, which they receive alternately.
"""

import http.client
import itertools
import json
import random
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]
INDEX = "/timings"
WARM_UP_SECONDS = 1.0
MEASURED_SECONDS = 1.0
RANDOM = random.Random(1)
SYLLABLES = [first + second for first in "bcdfghklmnprstvw" for second in "aeiou"]
WORDS = ["".join(RANDOM.choices(SYLLABLES, k=RANDOM.randint(2, 4))) for _ in range(100_000)]
ZIPF_WEIGHTS = list(itertools.accumulate(1 / (rank + 10) for rank in range(len(WORDS))))
FIELD_TYPES = {"title": "text", "seller": "keyword", "sales": "long", "created": "date", "location": "geo_point"}


def pick_words(count: int) -> str:
    return " ".join(RANDOM.choices(WORDS, cum_weights=ZIPF_WEIGHTS, k=count))


def create_document() -> Json:
    return {
        "title": pick_words(10),
        "seller": pick_words(1),
        "sales": int(RANDOM.paretovariate(1)),
        "created": 1_700_000_000_000 + RANDOM.randrange(365 * 86_400_000),
        "location": [RANDOM.uniform(0, 20), RANDOM.uniform(40, 60)],
    }


def create_match() -> Json:
    return {"match": {"title": pick_words(2)}}


def create_box() -> Json:
    left = RANDOM.uniform(0, 18)
    return {"geo_bounding_box": {"location": {"top": 51, "bottom": 49, "left": left, "right": left + 2}}}


def create_function_score() -> Json:
    functions = [
        {"field_value_factor": {"field": "sales", "modifier": "log1p"}},
        {"gauss": {"created": {"origin": "2024-11-01", "scale": "90d"}}},
    ]
    return {"function_score": {"query": create_match(), "functions": functions}}


def create_aggregation(aggregation: Json) -> Json:
    return {"query": create_match(), "size": 0, "aggs": {"result": aggregation}}


SEARCHES: dict[str, Callable[[], Json]] = {
    "match": lambda: {"query": create_match()},
    "function_score": lambda: {"query": create_function_score()},
    "dis_max": lambda: {"query": {"dis_max": {"queries": [create_match(), create_match()]}}},
    "boosting": lambda: {
        "query": {"boosting": {"positive": create_match(), "negative": create_match(), "negative_boost": 0.5}}
    },
    "fuzziness": lambda: {"query": {"match": {"title": {"query": pick_words(2), "fuzziness": "AUTO"}}}},
    "phrase_prefix": lambda: {"query": {"match_phrase_prefix": {"title": pick_words(2)[:-1]}}},
    "bool_prefix": lambda: {"query": {"match_bool_prefix": {"title": pick_words(2)[:-1]}}},
    "query_string": lambda: {
        "query": {"simple_query_string": {"query": f"({pick_words(2)}) + -{pick_words(1)}", "fields": ["title"]}}
    },
    "bounding_box": lambda: {"query": create_box()},
    "min_score": lambda: {"query": create_match(), "min_score": 2},
    "collapse": lambda: {"query": create_match(), "collapse": {"field": "seller"}},
    "highlight": lambda: {"query": create_match(), "highlight": {"fields": {"title": {}}}},
    "docvalue_fields": lambda: {"query": create_match(), "stored_fields": [], "docvalue_fields": ["seller", "created"]},
    "suggest": lambda: {"suggest": {"spelling": {"text": pick_words(2) + "x", "term": {"field": "title"}}}},
    "cardinality": lambda: create_aggregation({"cardinality": {"field": "seller"}}),
    "value_count": lambda: create_aggregation({"value_count": {"field": "seller"}}),
    "date_histogram": lambda: create_aggregation(
        {"date_histogram": {"field": "created", "calendar_interval": "week", "time_zone": "Europe/Berlin"}}
    ),
    "date_range": lambda: create_aggregation({"date_range": {"field": "created", "ranges": [{"from": "2024-06-01"}]}}),
    "top_hits": lambda: create_aggregation({"terms": {"field": "seller"}, "aggs": {"best": {"top_hits": {}}}}),
}


def send_request(server: http.client.HTTPConnection, method: str, path: str, body: str = "") -> float:
    """Returns the latency in milliseconds."""
    start = time.perf_counter()
    server.request(method, INDEX + path, body.encode(), {"Content-Type": "application/json"})
    response = server.getresponse()
    content = response.read()
    if response.status != 200 or b'"errors":true' in content[:40]:
        raise RuntimeError(f"{method} {path} got status {response.status}: {content[:500]!r}")
    return 1000 * (time.perf_counter() - start)


def load_documents(servers: list[http.client.HTTPConnection], document_count: int) -> None:
    properties = {name: {"type": field_type} for name, field_type in FIELD_TYPES.items()}
    definition = {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"properties": properties}}
    for server in servers:
        send_request(server, "PUT", "", json.dumps(definition))
    for start in range(0, document_count, 5000):
        ids = range(start, min(start + 5000, document_count))
        lines = "".join(f'{{"index":{{"_id":"{number}"}}}}\n{json.dumps(create_document())}\n' for number in ids)
        for server in servers:
            send_request(server, "POST", "/_bulk", lines)
    for server in servers:
        send_request(server, "POST", "/_refresh")


def measure_medians(servers: list[http.client.HTTPConnection], factory: Callable[[], Json], seconds: float) -> list[float]:
    samples = []
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        body = json.dumps(factory())
        samples.append([send_request(server, "POST", "/_search", body) for server in servers])
    return [statistics.median(latencies) for latencies in zip(*samples)]


def main() -> None:
    servers = [http.client.HTTPConnection(url.removeprefix("http://")) for url in sys.argv[1:3]]
    load_documents(servers, int(sys.argv[3]))
    for factory in SEARCHES.values():
        measure_medians(servers, factory, WARM_UP_SECONDS)
    for name, factory in SEARCHES.items():
        print(name, *(f"{median:.2f}" for median in measure_medians(servers, factory, MEASURED_SECONDS)))
    for server in servers:
        send_request(server, "DELETE", "")


if __name__ == "__main__":
    main()
