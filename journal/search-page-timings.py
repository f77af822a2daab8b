#!/usr/bin/env python3
"""Times each feature on two servers: search-page-timings.py OPENSEARCH_URL TIDEMARK_URL DOCUMENT_COUNT

Prints the median latency in milliseconds of each in three rounds, for the same requests, which they receive alternately.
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
Server = http.client.HTTPConnection
Operation = Callable[[Server], object]
INDEX = "/timings"
WARM_UP_ROUND_COUNT = 3
ROUND_COUNT = 3
ROUND_SECONDS = 0.5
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
ANALYZERS: dict[str, Json] = {
    "ngram": {"tokenizer": "standard", "filter": ["ngram"]},
    "ngram_tokenizer": {"tokenizer": "ngram"},
    "shingle": {"tokenizer": "standard", "filter": ["shingle"]},
    "snowball_unique": {"tokenizer": "standard", "filter": ["keyword_repeat", "snowball", "unique"]},
    "word_delimiter_graph": {"tokenizer": "whitespace", "filter": ["word_delimiter_graph"]},
    "pattern_replace": {"tokenizer": "standard", "filter": ["vowels"]},
    "language_parts": {"tokenizer": "thai", "filter": ["elision", "cjk_width", "cjk_bigram", "german_normalization"]},
}


def send_request(server: Server, method: str, path: str, body: Json | str = "") -> bytes:
    text = body if isinstance(body, str) else json.dumps(body)
    server.request(method, path, text.encode(), {"Content-Type": "application/json"})
    response = server.getresponse()
    content = response.read()
    if response.status != 200 or b'"errors":true' in content[:40]:
        raise RuntimeError(f"{method} {path} got status {response.status}: {content[:500]!r}")
    return content


def bind_request(method: str, path: str, body: Json | str = "") -> Operation:
    return lambda server: send_request(server, method, path, body)


def scroll_five_pages(server: Server) -> None:
    page = json.loads(send_request(server, "POST", INDEX + "/_search?scroll=1m", {"size": 1000, "sort": "_doc"}))
    for _ in range(4):
        body = {"scroll": "1m", "scroll_id": page["_scroll_id"]}
        page = json.loads(send_request(server, "POST", "/_search/scroll", body))
    send_request(server, "DELETE", "/_search/scroll", {"scroll_id": page["_scroll_id"]})


def search_point_in_time(server: Server) -> None:
    point = json.loads(send_request(server, "POST", INDEX + "/_search/point_in_time?keep_alive=1m"))["pit_id"]
    send_request(server, "POST", "/_search", {"pit": {"id": point}, "sort": "created"})
    send_request(server, "DELETE", "/_search/point_in_time", {"pit_id": [point]})


ENDPOINTS: dict[str, Callable[[], Operation]] = {
    "alias_preference": lambda: bind_request("POST", "/current/_search?preference=a", {"query": create_match()}),
    "_analyze": lambda: bind_request("POST", INDEX + "/_analyze", {"analyzer": "english", "text": pick_words(100)}),
    "_explain": lambda: bind_request("POST", INDEX + "/_explain/7", {"query": create_match()}),
    "_cat/indices": lambda: bind_request("GET", "/_cat/indices"),
    "scroll": lambda: scroll_five_pages,
    "point_in_time": lambda: search_point_in_time,
}


def create_bulk(ids: range) -> str:
    return "".join(f'{{"index":{{"_id":"{number}"}}}}\n{json.dumps(create_document())}\n' for number in ids)


def create_index(servers: list[Server], analyzer: Json) -> None:
    properties = {name: {"type": field_type} for name, field_type in FIELD_TYPES.items()}
    vowels = {"type": "pattern_replace", "pattern": "[aeiou]+", "replacement": "a"}
    analysis = {"analyzer": {"default": analyzer}, "filter": {"vowels": vowels}}
    settings = {"number_of_shards": 1, "number_of_replicas": 0, "analysis": analysis}
    run_operation(servers, bind_request("PUT", INDEX, {"settings": settings, "mappings": {"properties": properties}}))


def run_operation(servers: list[Server], operation: Operation) -> list[float]:
    """Returns the latency on each server in milliseconds."""
    latencies = []
    for server in servers:
        start = time.perf_counter()
        operation(server)
        latencies.append(1000 * (time.perf_counter() - start))
    return latencies


def measure_medians(servers: list[Server], factory: Callable[[], Operation]) -> list[float]:
    samples = []
    deadline = time.monotonic() + ROUND_SECONDS
    while time.monotonic() < deadline:
        samples.append(run_operation(servers, factory()))
    return [statistics.median(latencies) for latencies in zip(*samples)]


def print_row(name: str, rounds: list[list[float]]) -> None:
    columns = ("; ".join(f"{latency:.1f}" for latency in latencies) for latencies in zip(*rounds[-ROUND_COUNT:]))
    print(name, *columns, sep=" | ", flush=True)


def measure_reads(servers: list[Server]) -> None:
    factories = {
        name: lambda factory=factory: bind_request("POST", INDEX + "/_search?request_cache=false", factory())
        for name, factory in SEARCHES.items()
    } | ENDPOINTS
    rounds = [
        {name: measure_medians(servers, factory) for name, factory in factories.items()}
        for _ in range(WARM_UP_ROUND_COUNT + ROUND_COUNT)
    ]
    for name in factories:
        print_row(name, [medians[name] for medians in rounds])


def measure_writes(servers: list[Server], bulk_size: int) -> None:
    """Each deletion matches 2% of the documents."""
    round_numbers = range(WARM_UP_ROUND_COUNT + ROUND_COUNT)
    queries = [{"range": {"created": {"lt": 1_700_000_000_000 + (n + 1) * 630_720_000}}} for n in round_numbers]
    deletions = [bind_request("POST", INDEX + "/_delete_by_query?refresh", {"query": query}) for query in queries]
    print_row("_delete_by_query", [run_operation(servers, deletion) for deletion in deletions])
    bodies = [create_bulk(range(n * bulk_size, (n + 1) * bulk_size)) for n in round_numbers]
    bulks = [bind_request("POST", INDEX + "/_bulk?refresh", body) for body in bodies]
    for name, analyzer in ANALYZERS.items():
        run_operation(servers, bind_request("DELETE", INDEX))
        create_index(servers, analyzer)
        print_row(name, [run_operation(servers, bulk) for bulk in bulks])


def load_documents(servers: list[Server], document_count: int) -> None:
    create_index(servers, {"type": "standard"})
    for start in range(0, document_count, 5000):
        lines = create_bulk(range(start, min(start + 5000, document_count)))
        run_operation(servers, bind_request("POST", INDEX + "/_bulk", lines))
    run_operation(servers, bind_request("POST", INDEX + "/_refresh"))
    run_operation(servers, bind_request("PUT", INDEX + "/_alias/current"))


def main() -> None:
    servers = [Server(url.removeprefix("http://")) for url in sys.argv[1:3]]
    document_count = int(sys.argv[3])
    load_documents(servers, document_count)
    measure_reads(servers)
    measure_writes(servers, document_count // 100)
    run_operation(servers, bind_request("DELETE", INDEX))


if __name__ == "__main__":
    main()
