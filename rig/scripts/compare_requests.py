#!/usr/bin/env python3
"""Compares two servers' CPU time per search for each request template in a file. See docs/comparison.md."""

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
import string
import sys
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
WARM_UP_PASS_COUNT = 2
WARM_UP_REQUEST_COUNT = 5_000
IDLE_SECONDS = 2
TIMEOUT_SECONDS = 60
# Parsing every response as JSON would limit the request rate. The search's total precedes those of top_hits.
TOTAL_PATTERN = re.compile(rb'"hits":\{"total":\{"value":(\d+)')
Placeholders = dict[str, str]


class ResponseError(Exception):
    """A response with a status other than 200."""


@dataclass(frozen=True)
class Server:
    url: str
    process_ids: list[int]

    def open_connection(self) -> contextlib.closing[http.client.HTTPConnection]:
        address = urllib.parse.urlsplit(self.url).netloc
        return contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS))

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
    mismatch_count: int = 0
    has_failed: bool = False

    def create_bodies(self, count: int) -> list[str]:
        return [self.template.safe_substitute(values) for values in itertools.islice(self.placeholders, count)]


def post_request(connection: http.client.HTTPConnection, endpoint: str, body: str) -> bytes:
    connection.request("POST", f"/listings/{endpoint}", body.encode(), {"Content-Type": "application/json"})
    response = connection.getresponse()
    content = response.read()
    if response.status != 200:
        raise ResponseError(f"{connection.host}:{connection.port} returned {response.status} for {body}: {content!r}")
    return content


def fetch_listings(server: Server, generator: random.Random) -> list[dict[str, Any]]:
    """Returns up to SAMPLE_SIZE random documents. Bench numbers the listings from 0."""
    documents = []
    with server.open_connection() as connection:
        listing_count = json.loads(post_request(connection, "_count", "{}"))["count"]
        ids = [str(number) for number in generator.sample(range(listing_count), min(listing_count, SAMPLE_SIZE))]
        for start in range(0, len(ids), MGET_SIZE):
            body = json.dumps({"ids": ids[start : start + MGET_SIZE]})
            content = post_request(connection, "_mget?_source_includes=title,category,brand,seller", body)
            documents += json.loads(content)["docs"]
    return [document for document in documents if document.get("found")]


def create_placeholders(documents: list[dict[str, Any]], generator: random.Random) -> Iterator[Placeholders]:
    """Yields the values of each document whose title has three consecutive words that are not stop words."""
    titles = [re.findall(r"\w+", document["_source"]["title"].lower()) for document in documents]
    word_counts = collections.Counter(itertools.chain.from_iterable(titles))
    stop_words = {word for word, _ in word_counts.most_common(STOP_WORD_COUNT)}
    for document, words in zip(documents, titles):
        trigrams = [trigram for trigram in zip(words, words[1:], words[2:]) if stop_words.isdisjoint(trigram)]
        if not trigrams:
            continue
        first, second, third = generator.choice(trigrams)
        typo_index = generator.randrange(len(first) // 2, len(first))
        letter = generator.choice(string.ascii_lowercase.replace(first[typo_index], ""))
        yield {
            "WORD1": first,
            "WORD2": second,
            "WORD3": third,
            "PREFIX": second[:3],
            "TYPO": first[:typo_index] + letter + first[typo_index + 1 :],
            "ID": document["_id"],
            **{name.upper(): document["_source"][name] for name in ("category", "brand", "seller")},
        }


def send_searches(
    server: Server, bodies: list[str], connection_count: int, max_seconds: float = math.inf
) -> dict[int, int | None]:
    """Returns hits.total.value, or None if it is absent, by the index of each body that was sent."""
    totals: dict[int, int | None] = {}
    indexes = iter(range(len(bodies)))
    deadline = time.monotonic() + max_seconds

    def run_connection() -> None:
        with server.open_connection() as connection:
            for index in indexes:
                match = TOTAL_PATTERN.search(post_request(connection, "_search", bodies[index]), 0, 512)
                totals[index] = int(match[1]) if match else None
                if time.monotonic() > deadline:
                    return

    with ThreadPoolExecutor(connection_count) as executor:
        for future in [executor.submit(run_connection) for _ in range(connection_count)]:
            future.result()
    return totals


def warm_up_class(request_class: RequestClass, servers: list[Server], options: argparse.Namespace) -> None:
    """Also sets batch_size to the number of searches that the slower server answers in options.seconds."""
    bodies = request_class.create_bodies(WARM_UP_REQUEST_COUNT)
    rates = []
    for server in servers:
        start_time = time.monotonic()
        response_count = len(send_searches(server, bodies, options.connections, options.seconds))
        rates.append(response_count / (time.monotonic() - start_time))
    request_class.batch_size = max(options.connections, round(min(rates) * options.seconds))


def measure_class(request_class: RequestClass, servers: list[Server], options: argparse.Namespace) -> None:
    bodies = request_class.create_bodies(request_class.batch_size)
    totals = []
    for server, usage in zip(servers, request_class.usages):
        start_time, start_cpu_seconds = time.monotonic(), server.read_cpu_seconds()
        totals.append(send_searches(server, bodies, options.connections))
        usage.cpu_seconds += server.read_cpu_seconds() - start_cpu_seconds
        usage.elapsed_seconds += time.monotonic() - start_time
    request_class.request_count += len(bodies)
    for index, body in enumerate(bodies):
        if totals[0][index] != totals[1][index]:
            if request_class.mismatch_count == 0:
                print(f"totals {totals[0][index]} and {totals[1][index]} differ for {body}", file=sys.stderr)
            request_class.mismatch_count += 1


def measure_idle_cores(servers: list[Server]) -> list[float]:
    start_values = [server.read_cpu_seconds() for server in servers]
    time.sleep(IDLE_SECONDS)
    return [(server.read_cpu_seconds() - start) / IDLE_SECONDS for server, start in zip(servers, start_values)]


def print_table(request_classes: list[RequestClass], idle_cores: list[float]) -> None:
    row_format = "{:<19}{:>9}{:>10}{:>7}{:>7}{:>7}"
    print(row_format.format("request", "first_us", "second_us", "ratio", "count", "differ"))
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
        cells = round(first), round(second), f"{ratios[-1]:.2f}", row.request_count, row.mismatch_count
        print(row_format.format(row.name, *cells))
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
    parser.add_argument("--seconds", type=float, default=1.2, help="the duration of a batch on the slower server")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--connections", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if min(options.seconds, options.rounds, options.connections) <= 0:
        parser.error("--seconds, --rounds and --connections must be positive")
    for url in (options.first_url, options.second_url):
        if not url.startswith("http://"):
            parser.error(f"the URL {url} must start with http://")
    return options


def main() -> int:
    options = parse_options()
    servers = [Server(options.first_url, options.first_pids), Server(options.second_url, options.second_pids)]
    requests = [json.loads(line) for line in options.request_file.read_text().splitlines() if line.strip()]
    generator = random.Random(options.seed)
    placeholders = list(create_placeholders(fetch_listings(servers[0], generator), generator))
    if not placeholders:
        sys.exit(f"the index listings at {options.first_url} has no listings from bench")
    request_classes = [
        RequestClass(request["name"], string.Template(json.dumps(request["body"])), itertools.cycle(placeholders))
        for request in requests
    ]
    idle_samples = []
    steps = [warm_up_class] * WARM_UP_PASS_COUNT + [measure_class] * options.rounds
    for step_number, run_step in enumerate(steps, 1):
        print(f"pass {step_number} of {len(steps)}", file=sys.stderr)
        idle_samples.append(measure_idle_cores(servers))
        for request_class in request_classes:
            try:
                if not request_class.has_failed:
                    run_step(request_class, servers, options)
            except (ResponseError, OSError, http.client.HTTPException) as error:
                request_class.has_failed = True
                print(f"{request_class.name}: {error}", file=sys.stderr)
    # The minimum excludes the compilation and garbage collection that continue after a pass.
    print_table(request_classes, [min(samples) for samples in zip(*idle_samples)])
    return int(any(request_class.has_failed for request_class in request_classes))


if __name__ == "__main__":
    sys.exit(main())
