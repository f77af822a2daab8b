"""SE-15: of 30 points in time that open in a row under bulk writes, the newest are closed before their `keep_alive` ends.

A point may be refused with 429, and must then open within 120 s. --control omits the bulks.
"""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from search_support import Index

POINT_COUNT = 30
WORDS = [f"w{number}" for number in range(20_000)]


def check_point(index: Index, number: int) -> list[str]:
    time.sleep(3 + 0.7 * number)
    start_time = time.monotonic()
    point_id = send_checked("POST", f"{index.url}/_search/point_in_time?keep_alive=5m", timeout=120).body["pit_id"]
    print(f"point {number} opened after {time.monotonic() - start_time:.1f} s")
    time.sleep(15)
    response = send_request("POST", f"{index.gateway_url}/_search", {"pit": {"id": point_id}, "size": 1})
    return [f"point {number} was closed"] if response.status == 404 else []


def reproduce() -> list[str]:
    generator, stopped = random.Random(1), threading.Event()
    with Cluster("--regions", 1) as cluster, ThreadPoolExecutor(POINT_COUNT + 1) as executor:
        settings = {"number_of_shards": 24, "number_of_replicas": 1}
        index = Index(cluster.get_url(), "listings", {"text": {"type": "text"}}, settings)

        def write_until_stopped() -> None:
            saved_count = 0
            while not IS_CONTROL and not stopped.is_set():
                lines = [
                    json.dumps(line) + "\n"
                    for number in generator.sample(range(30_000), 2000)
                    for line in ({"index": {"_id": str(number)}}, {"text": " ".join(generator.choices(WORDS, k=100))})
                ]
                items = send_checked("POST", f"{index.url}/_bulk", "".join(lines)).body["items"]
                statuses = [item["index"]["status"] for item in items]
                if not set(statuses) <= {200, 201, 429}:
                    raise RuntimeError(f"a bulk has items with the statuses {set(statuses)}")
                saved_count += len(statuses) - statuses.count(429)
            if not IS_CONTROL and saved_count < 30_000:
                raise RuntimeError(f"only {saved_count} writes were saved, expected at least 30,000")

        writer = executor.submit(write_until_stopped)
        try:
            return sum(executor.map(lambda number: check_point(index, number), range(POINT_COUNT)), [])
        finally:
            stopped.set()
            writer.result()


run_reproduction(reproduce)
