"""Each kind of request at its documented limit, concurrently and on 48 shards, against three nodes with 512 MB of heap.

Promises LM-04, LM-10 and BR-02. The first round sends each kind alone, and shows that it is within the limits. In each further round,
one client per kind and gateway repeats its request, during a rebuild. Expected: no node ends, no request gets 500, and a small write
to another index is searchable within 3 s of its acknowledgement. After the last round, the live heap is as large as after the
previous one, which has filled the caches.

--no-nested-tokens omits the document that alone takes half of the heap. With --control, only the small writes run.
"""

import http.client
import os
import random
import re
import string
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from harness import IS_CONTROL, Response, run_reproduction, send_request, wait_until
from history_support import PeriodicRequests, compute_max_lag
from stress_support import StressCluster, create_index, describe_response, encode_json, load_documents

SHARD_COUNT = 48
DOCUMENT_COUNT = 10_000
VECTOR_DIMENSION = 16_000
ROUND_COUNT = 2
ROUND_SECONDS = 30
MAX_LAG_SECONDS = 3
MAX_HEAP_GROWTH_MEGABYTES = 32

# Twice http.write_timeout, so that the gateway's response to an expired write arrives.
WRITE_TIMEOUT_SECONDS = 60

# A conflict between the two clients of a kind, a full pool and a timeout are all refusals.
REFUSAL_STATUSES = {409, 413, 429, 503, 504}


class Request(NamedTuple):
    method: str
    path: str
    body: Any = None


def generate_words(word_count: int) -> list[str]:
    return ["".join(random.choices(string.ascii_lowercase, k=7)) for _ in range(word_count)]


def encode_lines(values: list[Any]) -> str:
    return "".join(f"{encode_json(value)}\n" for value in values)


def create_analysis(rule_count: int) -> dict:
    rules = [", ".join(generate_words(3)) for _ in range(rule_count)]
    return {
        "filter": {"synonyms": {"type": "synonym_graph", "synonyms": rules}},
        "analyzer": {"search": {"tokenizer": "standard", "filter": ["synonyms"]}},
    }


def create_indexes(url: str) -> None:
    keyword, text, number = {"type": "keyword"}, {"type": "text"}, {"type": "long"}
    properties = {
        "title": text,
        "seller": keyword,
        "price": number,
        "reviews": {"type": "nested", "properties": {"text": text}},
    }
    properties |= {"embedding": {"type": "knn_vector", "dimension": VECTOR_DIMENSION}}
    properties |= {f"field{index}": number for index in range(990)}
    create_index(url, "listings", properties, {"number_of_shards": SHARD_COUNT})
    grams = {
        "tokenizer": {"grams": {"type": "ngram", "min_gram": 5, "max_gram": 6}},
        "analyzer": {"grams": {"tokenizer": "grams"}},
    }
    reviews = {"type": "nested", "properties": {"text": {**text, "analyzer": "grams"}}}
    create_index(url, "reviews", {"reviews": reviews}, {"number_of_shards": 4, "analysis": grams})
    title = {**text, "analyzer": "standard", "search_analyzer": "search"}
    create_index(url, "synonyms", {"title": title}, {"analysis": create_analysis(1)})
    create_index(url, "probe", {"title": text})
    padding = " ".join(generate_words(500))
    load_documents(
        url,
        "listings",
        (
            {
                "title": "wool coat",
                "seller": f"s{index}",
                "price": index,
                "reviews": [{"text": "warm"}],
                "padding": padding,
            }
            for index in range(DOCUMENT_COUNT)
        ),
    )


def create_writes() -> dict[str, Request]:
    distinct_words = " ".join(generate_words(130_000))
    characters = "".join(random.choices(string.ascii_letters, k=950_000))
    reviews = [{"text": characters[start : start + 950]} for start in range(0, len(characters), 950)]
    script = ";".join(f"ctx._source.field{index} = {index}" for index in range(32))
    bulk = [line for index in range(99) for line in ({"index": {"_id": f"bulk{index}"}}, {"padding": distinct_words})]
    deletes = [{"delete": {"_id": f"absent{index}"}} for index in range(100_000)]
    aliases = [{"add": {"index": "synonyms", "alias": f"alias{index}"}} for index in range(32)]
    return {
        "distinct terms": Request("PUT", f"/listings/_doc/{'i' * 512}", {"title": distinct_words}),
        "nested tokens": Request("PUT", "/reviews/_doc/large", {"reviews": reviews}),
        "vector": Request("PUT", "/listings/_doc/vector", {"embedding": [0.5] * VECTOR_DIMENSION}),
        "update": Request(
            "POST", "/listings/_update/update", {"doc": {"padding": distinct_words}, "doc_as_upsert": True}
        ),
        "script": Request(
            "POST", "/listings/_update/script", {"script": script, "upsert": {"padding": distinct_words}}
        ),
        "bulk": Request("POST", "/listings/_bulk?filter_path=errors", encode_lines(bulk)),
        "bulk of deletes": Request("POST", "/listings/_bulk?filter_path=errors", encode_lines(deletes)),
        "update by query": Request(
            "POST",
            "/listings/_update_by_query?conflicts=proceed",
            {"query": {"exists": {"field": "price"}}, "script": "ctx._source.price++"},
        ),
        "delete by query": Request(
            "POST", "/listings/_delete_by_query", {"query": {"ids": {"values": generate_words(65_536)}}}
        ),
        "definition": Request("PUT", "/synonyms/_settings", {"analysis": create_analysis(100_000)}),
        "aliases": Request("POST", "/_aliases", {"actions": aliases}),
    }


def create_reads() -> dict[str, Request]:
    def create_search(**body: Any) -> Request:
        return Request("POST", "/listings/_search", body)

    terms = [{"terms": {"seller": generate_words(65_536)}} for _ in range(16)]
    nested = [
        {"nested": {"path": "reviews", "query": {"term": {"reviews.text": word}}}} for word in generate_words(500)
    ]
    fuzzy = [{"fuzzy": {"title": word}} for word in generate_words(2_048 // 7)]
    ranges = [{"from": index, "to": index + 10} for index in range(1_024)]
    item = [{}, {"size": 40, "query": {"match": {"title": "coat"}}}]
    return {
        "page": create_search(size=10_000),
        "sort columns": create_search(size=10_000, _source=False, sort=[f"field{index}" for index in range(64)]),
        "terms": create_search(query={"bool": {"should": terms}}),
        "nested clauses": create_search(query={"bool": {"should": nested}}),
        "fuzzy terms": create_search(query={"bool": {"should": fuzzy}}),
        "query text": create_search(query={"match": {"title": " ".join(generate_words(1_024))}}),
        "field patterns": create_search(
            query={"multi_match": {"query": "1", "fields": ["field*", "title"], "lenient": True}}
        ),
        "more like this": create_search(
            query={
                "more_like_this": {"fields": ["title"], "like": " ".join(generate_words(130_000)), "min_term_freq": 1}
            }
        ),
        "neighbors": create_search(query={"knn": {"embedding": {"vector": [0.25] * VECTOR_DIMENSION, "k": 10_000}}}),
        "highlights": create_search(
            size=10_000, _source=False, query={"match": {"title": "coat"}}, highlight={"fields": {"title": {}}}
        ),
        "source patterns": create_search(size=1_000, _source=[f"*{word}*" for word in generate_words(1_024)]),
        "buckets": create_search(
            size=0, aggs={f"terms{index}": {"terms": {"field": "seller", "size": 10_000}} for index in range(6)}
        ),
        "aggregations": create_search(
            size=0, aggs={f"sum{index}": {"sum": {"field": "price"}} for index in range(1_024)}
        ),
        "ranges": create_search(size=0, aggs={"prices": {"range": {"field": "price", "ranges": ranges}}}),
        "scroll": Request("POST", "/listings/_search?scroll=1s", {"size": 10_000}),
        "point in time": Request("POST", "/listings/_search/point_in_time?keep_alive=1s"),
        "msearch": Request("POST", "/listings/_msearch", encode_lines(item * 256)),
        "mget": Request("POST", "/listings/_mget", {"ids": [str(index) for index in range(10_000)]}),
        "changes": Request("GET", "/listings/_changes?after_seq_no=0&size=100000"),
        "analyze": Request("POST", "/_analyze", {"text": " ".join(generate_words(8_000))}),
        "synonym search": Request("POST", "/synonyms/_search", {"query": {"match": {"title": "coat"}}}),
    }


def encode_request(request: Request) -> Request:
    body = encode_json(request.body) if isinstance(request.body, dict) else request.body
    return request._replace(body=body and body.encode())


def send_limit_request(url: str, request: Request) -> Response:
    """Unlike send_request, it discards a successful response, whose parsing would delay the threads of the small writes."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=90)
    try:
        connection.request(request.method, request.path, request.body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        body = response.read()
        return Response(response.status, body[:400].decode(errors="replace") if response.status >= 300 else "", {})
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error), {})
    finally:
        connection.close()


def check_requests_alone(url: str, requests: dict[str, Request]) -> None:
    for name, request in requests.items():
        start_time = time.monotonic()
        response = send_limit_request(url, request)
        summary = describe_response(response, 300)
        print(f"{name}: {summary} after {time.monotonic() - start_time:.1f} s", flush=True)
        if response.status in (400, 404):
            raise RuntimeError(f"the request [{name}] is invalid: {summary}")
        send_request("POST", f"{url}/_refresh?timeout=60s", timeout=70)


def run_round(cluster: StressCluster, requests: dict[str, Request]) -> list[str]:
    urls = cluster.read_endpoints()["regions"]["us-east"]["gateways"]
    deadline = time.monotonic() + ROUND_SECONDS
    status_counts: Counter = Counter()
    errors: dict[str, str] = {}

    def repeat_request(url: str, name: str) -> None:
        while time.monotonic() < deadline:
            response = send_limit_request(url, requests[name])
            status_counts[response.status] += 1
            # A page exceeds this limit once it includes the documents of the large bulk.
            exceeds_fetch_limit = (
                name in ("page", "scroll") and response.status == 400 and "[search.max_fetch_bytes]" in response.body
            )
            if response.status not in {200, 201} | REFUSAL_STATUSES and not exceeds_fetch_limit:
                errors[name] = describe_response(response)
            time.sleep(random.uniform(0.5, 1.5))

    with (
        PeriodicRequests(
            lambda _: send_request("PUT", f"{urls[0]}/probe/_doc/1", {"title": "hat"}, WRITE_TIMEOUT_SECONDS), 0.5
        ) as writes,
        PeriodicRequests(lambda _: send_request("GET", f"{urls[0]}/probe/_count"), 0.2) as reads,
        ThreadPoolExecutor(len(urls) * len(requests) + 1) as pool,
    ):
        clients = [pool.submit(repeat_request, url, name) for url in urls for name in requests]
        time.sleep(ROUND_SECONDS)
        for client in clients:
            client.result()
    lag_seconds = compute_max_lag(writes.samples, reads.samples)
    write_counts, read_counts = (
        Counter(sample.response.status for sample in probe.samples) for probe in (writes, reads)
    )
    summary = f"lag up to {lag_seconds:.1f} s; small writes {dict(write_counts)}; small reads {dict(read_counts)}"
    print(f"statuses {dict(status_counts)}; {summary}", flush=True)
    is_served = write_counts[200] > len(writes.samples) / 2 and read_counts[200] > 0
    violations = [f"{name}: {error}" for name, error in errors.items()]
    if write_counts[0]:
        violations.append(f"{write_counts[0]} small writes got no response")
    return violations + ([] if is_served and lag_seconds <= MAX_LAG_SECONDS else [summary])


def measure_live_megabytes(cluster: StressCluster) -> dict[str, int]:
    """Waits until the buffers of the shards are flushed. The histogram follows a full collection."""
    send_request("POST", f"{cluster.get_url()}/_refresh?timeout=120s", timeout=130)
    time.sleep(20)
    megabytes_by_node = {}
    for node in set(cluster.list_nodes()) - set(cluster.list_exited_nodes()):
        java_path = os.readlink(f"/proc/{cluster.get_pid(node)}/exe")
        command = [java_path.removesuffix("java") + "jcmd", str(cluster.get_pid(node)), "GC.class_histogram"]
        histogram = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        megabytes_by_node[node] = int(re.findall(r"^Total +\d+ +(\d+)", histogram, re.MULTILINE)[0]) >> 20
    print(f"live heap in MB: {dict(sorted(megabytes_by_node.items()))}", flush=True)
    return megabytes_by_node


def reproduce() -> list[str]:
    random.seed(1)
    requests = {} if IS_CONTROL else create_writes() | create_reads()
    if "--no-nested-tokens" in sys.argv:
        requests.pop("nested tokens", None)
    requests = {name: encode_request(request) for name, request in requests.items()}
    port_options = ["--first-port", port] if (port := os.environ.get("TIDEMARK_FIRST_PORT")) else []
    with StressCluster("--regions", 1, *port_options, heap_size="512m") as cluster:
        url = cluster.get_url()
        create_indexes(url)
        body = {"settings": {"number_of_shards": 3}, "cutover": "manual"}
        if (response := send_request("POST", f"{url}/reviews/_rebuild", body)).status != 202:
            raise RuntimeError(f"cannot start the rebuild: {describe_response(response)}")
        heaps = [measure_live_megabytes(cluster)]
        check_requests_alone(url, requests)
        violations = []
        for _ in range(ROUND_COUNT):
            violations += run_round(cluster, requests)
            heaps.append(measure_live_megabytes(cluster))
            if wait_until(cluster.list_exited_nodes, timeout=1):
                return [cluster.describe_exits()]
        return violations + [
            f"the live heap of {node} has grown from {heaps[-2][node]} to {megabytes} MB"
            for node, megabytes in heaps[-1].items()
            if megabytes - heaps[-2][node] > MAX_HEAP_GROWTH_MEGABYTES
        ]


run_reproduction(reproduce)
