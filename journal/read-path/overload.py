#!/usr/bin/env python3
"""Measures goodput and latency of a facet search under overload and during a pause. Run it in a built checkout."""

import asyncio
import collections
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import urlparse

DOCUMENT_COUNT = 900_000
SEARCH_TIMEOUT_SECONDS = 10
Result = tuple[int, float]


class Client:
    def __init__(self, ports: list[int]) -> None:
        self.idle_connections: dict[int, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = {
            port: [] for port in ports
        }

    async def execute_search(self, start_time: float) -> Result:
        """Returns the status, or 0 for a timeout, and the latency. The random bound defeats result caches."""
        facet = {"terms": {"field": "tag"}, "aggs": {"mean": {"avg": {"field": "price"}}}}
        query = {"range": {"price": {"gte": random.random()}}}
        body = json.dumps({"size": 0, "query": query, "aggs": {"tags": facet}})
        head = "POST /items/_search HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
        port, idle = random.choice(list(self.idle_connections.items()))
        reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port)
        try:
            async with asyncio.timeout(SEARCH_TIMEOUT_SECONDS):
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
                header = (await reader.readuntil(b"\r\n\r\n")).lower()
                await reader.readexactly(int(header.split(b"content-length:")[1].split()[0]))
            idle.append((reader, writer))
            return int(header.split()[1]), time.monotonic() - start_time
        except (OSError, asyncio.IncompleteReadError):
            writer.close()
            return 0, time.monotonic() - start_time

    async def measure_capacity(self, seconds: int) -> float:
        end_time = time.monotonic() + seconds

        async def count_answers() -> int:
            answer_count = 0
            while time.monotonic() < end_time:
                answer_count += (await self.execute_search(0))[0] == 200
            return answer_count

        return sum(await asyncio.gather(*(count_answers() for _ in range(24)))) / seconds

    async def run_open_loop(self, rate: float, seconds: int) -> list[Result]:
        start_time, tasks = time.monotonic(), []
        for index in range(int(rate * seconds)):
            await asyncio.sleep(start_time + index / rate - time.monotonic())
            tasks.append(asyncio.create_task(self.execute_search(start_time + index / rate)))
        return await asyncio.gather(*tasks)


def print_results(label: str, results: list[Result], expected_count: float) -> None:
    latencies = sorted(1000 * latency for status, latency in results if status == 200) or [0]
    quantiles = [round(latencies[int(quantile * (len(latencies) - 1))]) for quantile in (0.5, 0.99, 1)]
    timely_ratio = sum(status == 200 and latency < 0.5 for status, latency in results) / expected_count
    statuses = dict(collections.Counter(status for status, _ in results))
    print(f"{label}: within 500 ms {timely_ratio:.1%}; p50, p99, max {quantiles} ms; statuses {statuses}")


async def run_phases(endpoints: dict) -> None:
    client = Client([urlparse(url).port or 80 for url in endpoints["regions"][endpoints["home"]]["gateways"]])
    process_id = next(node["pid"] for node in endpoints["nodes"].values() if node["roles"] == ["index"])
    await client.measure_capacity(10)
    capacity = await client.measure_capacity(5)
    print(f"capacity: {capacity:.0f}/s")
    for load in (0.3, 0.9):
        asyncio.get_running_loop().call_later(1, os.kill, process_id, signal.SIGSTOP)
        asyncio.get_running_loop().call_later(8, os.kill, process_id, signal.SIGCONT)
        results = await client.run_open_loop(load * capacity, 9)
        print_results(f"pause of 7 s at {load:.0%} load", results, len(results))
    results = await client.run_open_loop(3 * capacity, 12)
    print_results("3x capacity, first 4 s", results[: len(results) // 3], 4 * capacity)
    print_results("3x capacity, next 8 s", results[len(results) // 3 :], 8 * capacity)


def run_command(*arguments: object) -> None:
    subprocess.run(["bin/tidemark", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster, rows = Path(directory, "cluster"), Path(directory, "rows.ndjson")
        documents = ({"tag": f"t{index % 500}", "price": 1 + index % 997} for index in range(DOCUMENT_COUNT))
        rows.write_text("\n".join(map(json.dumps, documents)))
        run_command("local", "up", "--dir", cluster, "--regions=1", "--index-nodes=6", "--set=search.threads=1")
        try:
            endpoints = json.loads((cluster / "endpoints.json").read_text())
            url = endpoints["regions"][endpoints["home"]]["gateways"][0]
            run_command("load", "--url", url, "--index=items", "--shards=3", rows)
            asyncio.run(run_phases(endpoints))
        finally:
            run_command("local", "down", "--dir", cluster)


if __name__ == "__main__":
    main()
