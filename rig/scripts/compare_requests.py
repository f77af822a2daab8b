#!/usr/bin/env python3
"""Compares two servers' CPU time per search for each request template in a file. See docs/benchmark.md."""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import math
import os
import random
import re
import statistics
import string
import sys
import threading
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SAMPLE_SIZE = 50_000
MGET_SIZE = 1_000
STOP_WORD_COUNT = 100
WARM_UP_REQUEST_COUNT = 5_000
IDLE_SECONDS = 2
TIMEOUT_SECONDS = 60
CHECKED_REQUEST_COUNT = 20
REFRESH_SECONDS = 3
BULKS_PER_SECOND = 20
PRICE_CHANGE_RATIO = 0.7
RELATIVE_TOLERANCE = 1e-4
Placeholders = dict[str, str]


class ResponseError(Exception):
    """A response with a status other than 200."""


@dataclass(frozen=True)
class Server:
    url: str
    index_name: str
    process_ids: list[int]

    def open_connection(self) -> contextlib.closing[http.client.HTTPConnection]:
        address = urllib.parse.urlsplit(self.url).netloc
        return contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS))

    def post_request(self, connection: http.client.HTTPConnection, endpoint: str, body: str) -> bytes:
        connection.request(
            "POST", f"/{self.index_name}/{endpoint}", body.encode(), {"Content-Type": "application/json"}
        )
        response = connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise ResponseError(f"{self.url} returned {response.status} for {body[:2000]}: {content!r}")
        return content

    def read_cpu_seconds(self) -> float:
        """Returns the sum of utime and stime over process_ids."""
        rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.process_ids]
        return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


@dataclass
class Usage:
    cpu_seconds: float = 0
    elapsed_seconds: float = 0


@dataclass
class RequestClass:
    """One line of the request file, with its measurements. usages has one element for each server."""

    name: str
    template: string.Template
    placeholders: Iterator[Placeholders]
    usages: tuple[Usage, Usage] = field(default_factory=lambda: (Usage(), Usage()))
    batch_size: int = 0
    request_count: int = 0
    answer_mismatch_count: int = 0
    score_mismatch_count: int = 0
    has_failed: bool = False

    def create_bodies(self, count: int) -> list[str]:
        return [self.template.safe_substitute(values) for values in itertools.islice(self.placeholders, count)]


def fetch_documents(server: Server, generator: random.Random) -> list[dict[str, Any]]:
    """Returns up to SAMPLE_SIZE random documents of an index whose ids are numbered from 0."""
    documents = []
    with server.open_connection() as connection:
        document_count = json.loads(server.post_request(connection, "_count", "{}"))["count"]
        ids = [str(number) for number in generator.sample(range(document_count), min(document_count, SAMPLE_SIZE))]
        for start in range(0, len(ids), MGET_SIZE):
            body = json.dumps({"ids": ids[start : start + MGET_SIZE]})
            documents += json.loads(server.post_request(connection, "_mget", body))["docs"]
    return [document for document in documents if document.get("found")]


def flatten_value(name: str, value: Any) -> Iterator[tuple[str, str]]:
    """Yields placeholders such as PRICE, DEALER_ID for dealer.id, and FEATURES1 for the first element of an array."""
    if isinstance(value, dict):
        for key, member in value.items():
            yield from flatten_value(f"{name}_{key.upper()}".lstrip("_"), member)
    elif isinstance(value, list):
        for number, element in enumerate(value, 1):
            yield from flatten_value(f"{name}{number}", element)
    else:
        yield name, json.dumps(value).removeprefix('"').removesuffix('"')


def create_placeholders(documents: list[dict[str, Any]], generator: random.Random) -> Iterator[Placeholders]:
    """Yields each document's values, with three consecutive words of its title that are not stop words, if it has any."""
    titles = [re.findall(r"\w+", document["_source"].get("title", "").lower()) for document in documents]
    word_counts = collections.Counter(itertools.chain.from_iterable(titles))
    stop_words = {word for word, _ in word_counts.most_common(STOP_WORD_COUNT)}
    for document, words in zip(documents, titles):
        values = dict(flatten_value("", document["_source"]), ID=document["_id"])
        trigrams = [trigram for trigram in zip(words, words[1:], words[2:]) if stop_words.isdisjoint(trigram)]
        if trigrams:
            first, second, third = generator.choice(trigrams)
            typo_index = generator.randrange(len(first) // 2, len(first))
            letter = generator.choice(string.ascii_lowercase.replace(first[typo_index], ""))
            typo = first[:typo_index] + letter + first[typo_index + 1 :]
            values.update(WORD1=first, WORD2=second, WORD3=third, PREFIX=second[:3], TYPO=typo)
        yield values


def create_request_class(request: dict[str, Any], placeholders: list[Placeholders]) -> RequestClass:
    template = string.Template(json.dumps(request["body"]))
    names = set(template.get_identifiers())
    complete_placeholders = [values for values in placeholders if names <= values.keys()]
    if not complete_placeholders:
        sys.exit(f"no sampled document has all of {sorted(names)}, which the request {request['name']} needs")
    return RequestClass(request["name"], template, itertools.cycle(complete_placeholders))


def send_searches(server: Server, bodies: list[str], connection_count: int, max_seconds: float = math.inf) -> int:
    """Returns the number of responses."""
    remaining_bodies = iter(bodies)
    deadline = time.monotonic() + max_seconds

    def run_connection(_: int) -> int:
        response_count = 0
        with server.open_connection() as connection:
            for response_count, body in enumerate(remaining_bodies, 1):
                server.post_request(connection, "_search", body)
                if time.monotonic() > deadline:
                    break
        return response_count

    with ThreadPoolExecutor(connection_count) as executor:
        return sum(executor.map(run_connection, range(connection_count)))


def send_writes(servers: list[Server], documents: list[Any], write_rate: int, stop_event: threading.Event) -> None:
    """Sends each server the same bulks until stop_event is set. A write changes a price, or indexes a document again."""
    generator = random.Random()
    next_time = time.monotonic()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(server.open_connection()) for server in servers]
        while not stop_event.wait(next_time - time.monotonic()):
            next_time += 1 / BULKS_PER_SECOND
            lines = []
            for document in generator.sample(documents, math.ceil(write_rate / BULKS_PER_SECOND)):
                target, source = {"_id": document["_id"]}, document["_source"]
                if generator.random() < PRICE_CHANGE_RATIO:
                    lines += [{"update": target}, {"doc": {"price": source["price"] + generator.randint(1, 100)}}]
                else:
                    lines += [{"index": target}, source]
            body = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
            for server, connection in zip(servers, connections):
                if json.loads(server.post_request(connection, "_bulk?filter_path=errors", body))["errors"]:
                    raise ResponseError(f"{server.url} refused a write of a bulk")


def are_values_close(first: Any, second: Any) -> bool:
    """Ignores the contents of a terms aggregation that a server reports as inexact, and the ties of top_hits."""
    if isinstance(first, dict) and isinstance(second, dict):
        if first.get("doc_count_error_upper_bound") or second.get("doc_count_error_upper_bound"):
            return True
        return all(key == "hits" or are_values_close(first.get(key), second.get(key)) for key in first | second)
    if isinstance(first, list) and isinstance(second, list):
        return len(first) == len(second) and all(map(are_values_close, first, second))
    if isinstance(first, float) and isinstance(second, float):
        return math.isclose(first, second, rel_tol=RELATIVE_TOLERANCE)
    return first == second


def check_class(request_class: RequestClass, servers: list[Server], _: argparse.Namespace) -> None:
    """Compares totals, sort values and aggregations. It also compares scores until the timed writes have deleted documents."""
    for body in request_class.create_bodies(CHECKED_REQUEST_COUNT):
        answers, scores = [], []
        for server in servers:
            with server.open_connection() as connection:
                response = json.loads(server.post_request(connection, "_search", body))
            hits, total = response["hits"]["hits"], response["hits"].get("total", {})
            answers.append([total.get("value"), [hit.get("sort") for hit in hits], response.get("aggregations")])
            scores.append([hit["_score"] for hit in hits])
        request_class.score_mismatch_count += request_class.request_count == 0 and not are_values_close(*scores)
        if not are_values_close(*answers):
            if request_class.answer_mismatch_count == 0:
                print(f"the answers to {body} differ:", *answers, sep="\n  ", file=sys.stderr)
            request_class.answer_mismatch_count += 1


def warm_up_class(request_class: RequestClass, servers: list[Server], options: argparse.Namespace) -> None:
    """Also sets batch_size to the number of searches that the slower server answers in options.seconds."""
    bodies = request_class.create_bodies(WARM_UP_REQUEST_COUNT)
    rates = []
    for server in servers:
        start_time = time.monotonic()
        response_count = send_searches(server, bodies, options.connections, options.seconds)
        rates.append(response_count / (time.monotonic() - start_time))
    request_class.batch_size = max(options.connections, round(min(rates) * options.seconds))


def measure_class(request_class: RequestClass, servers: list[Server], options: argparse.Namespace) -> None:
    bodies = request_class.create_bodies(request_class.batch_size)
    for server, usage in zip(servers, request_class.usages):
        start_time, start_cpu_seconds = time.monotonic(), server.read_cpu_seconds()
        send_searches(server, bodies, options.connections)
        usage.cpu_seconds += server.read_cpu_seconds() - start_cpu_seconds
        usage.elapsed_seconds += time.monotonic() - start_time
    request_class.request_count += len(bodies)


def measure_idle_cores(servers: list[Server]) -> list[float]:
    start_values = [server.read_cpu_seconds() for server in servers]
    time.sleep(IDLE_SECONDS)
    return [(server.read_cpu_seconds() - start) / IDLE_SECONDS for server, start in zip(servers, start_values)]


def print_table(request_classes: list[RequestClass], idle_cores: list[float]) -> None:
    row_format = "{:<19}{:>9}{:>10}{:>7}{:>7}{:>8}{:>7}"
    print(row_format.format("request", "first_us", "second_us", "ratio", "count", "answers", "scores"))
    ratios = []
    for row in request_classes:
        if row.has_failed:
            print(f"{row.name:<19} failed")
            continue
        first, second = (
            (usage.cpu_seconds - cores * usage.elapsed_seconds) * 1e6 / row.request_count
            for usage, cores in zip(row.usages, idle_cores)
        )
        ratios.append(second / first if min(first, second) > 0 else math.nan)
        cells = round(first), round(second), f"{ratios[-1]:.2f}", row.request_count
        print(row_format.format(row.name, *cells, row.answer_mismatch_count, row.score_mismatch_count))
    mean_ratio = math.prod(ratios) ** (1 / len(ratios)) if ratios else math.nan
    print(f"geometric mean {mean_ratio:.2f}; idle cores {idle_cores[0]:.2f} and {idle_cores[1]:.2f}")


def parse_process_ids(text: str) -> list[int]:
    process_ids = [int(part) for part in text.split(",")]
    for process_id in process_ids:
        if not Path(f"/proc/{process_id}").exists():
            raise argparse.ArgumentTypeError(f"process {process_id} does not exist")
    return process_ids


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("request_file", type=Path, help='one {"name": ..., "body": ...} per line')
    for name in ("first", "second"):
        parser.add_argument(f"{name}_url", help="http://HOST:PORT")
        parser.add_argument(f"{name}_pids", type=parse_process_ids, help="the server's process ids: PID[,PID]...")
    parser.add_argument("--index", default="listings", help="its ids must be numbered from 0")
    parser.add_argument("--write-rate", type=int, default=0, help="writes per second, which modify the index")
    parser.add_argument("--seconds", type=float, default=1.2, help="the duration of a batch on the slower server")
    parser.add_argument("--warm-up-rounds", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--connections", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if min(options.seconds, options.warm_up_rounds, options.rounds, options.connections) <= 0:
        parser.error("--seconds, --warm-up-rounds, --rounds and --connections must be positive")
    if options.write_rate < 0:
        parser.error(f"--write-rate must not be negative, got {options.write_rate}")
    for url in (options.first_url, options.second_url):
        if not url.startswith("http://"):
            parser.error(f"the URL {url} must start with http://")
    return options


def run_pass(run_step: Any, request_classes: list[RequestClass], servers: list[Server], options: Any) -> None:
    print(run_step.__name__, file=sys.stderr)
    for request_class in request_classes:
        try:
            if not request_class.has_failed:
                run_step(request_class, servers, options)
        except (ResponseError, OSError, http.client.HTTPException) as error:
            request_class.has_failed = True
            print(f"{request_class.name}: {error}", file=sys.stderr)


def main() -> int:
    options = parse_options()
    servers = [
        Server(options.first_url, options.index, options.first_pids),
        Server(options.second_url, options.index, options.second_pids),
    ]
    requests = [json.loads(line) for line in options.request_file.read_text().splitlines() if line.strip()]
    generator = random.Random(options.seed)
    documents = fetch_documents(servers[0], generator)
    placeholders = list(create_placeholders(documents, generator))
    request_classes = [create_request_class(request, placeholders) for request in requests]
    run_pass(check_class, request_classes, servers, options)
    idle_samples = []
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        writer = options.write_rate and executor.submit(send_writes, servers, documents, options.write_rate, stop_event)
        try:
            for run_step in [warm_up_class] * options.warm_up_rounds + [measure_class] * options.rounds:
                run_pass(run_step, request_classes, servers, options)
                idle_samples.append(measure_idle_cores(servers))
        finally:
            stop_event.set()
        if writer:
            writer.result()
    # By now the writes are searchable, and the servers use the caches that the searches have filled.
    time.sleep(REFRESH_SECONDS)
    run_pass(check_class, request_classes, servers, options)
    # The median excludes most of the compilation and merging that follow the first passes.
    print_table(
        request_classes, [statistics.median_low(samples[-1 - options.rounds :]) for samples in zip(*idle_samples)]
    )
    return int(any(request_class.has_failed for request_class in request_classes))


if __name__ == "__main__":
    sys.exit(main())
