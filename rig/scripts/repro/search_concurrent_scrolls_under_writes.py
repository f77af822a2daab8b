"""SE-15: overlapping scrolls under bulk writes each return every match of their watermark once, with unchanging scores.

Their memory segments exceed the heap for points in time. --control omits the bulks.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from search_support import Index

SCROLL_COUNT = 8
PAGE_COUNT = 15
ID_COUNT = 20_000
WORDS = [f"word{number}" for number in range(5000)]


def write_bulk(index: Index, generator: random.Random) -> None:
    numbers = generator.sample(range(ID_COUNT), 1000)
    index.write_documents(
        (number, {"text": " ".join(generator.choices(WORDS, k=50 + number % 100))}) for number in numbers
    )


def check_scroll(index: Index, number: int) -> list[str]:
    time.sleep(3 + 1.5 * number)
    query = {"match": {"text": f"word{number} word100"}}
    body = {"query": query, "size": 1 + index.count_documents(query) // PAGE_COUNT}
    response = index.send_once("_search", body, "&scroll=1m")
    hits, second_request = [], None
    while response.status == 200 and response.body["hits"]["hits"]:
        hits += response.body["hits"]["hits"]
        request = {"scroll": "1m", "scroll_id": response.body["_scroll_id"]}
        second_request = second_request or request
        response = send_request("POST", f"{index.gateway_url}/_search/scroll", request)
        time.sleep(1)
    if response.status != 200:
        return [f"scroll {number} got {response.status}: {str(response.body)[:200]}"]
    total = response.body["hits"]["total"]["value"]
    if not total == len(hits) == len({hit["_id"] for hit in hits}):
        return [f"scroll {number} returned {len(hits)} hits for a total of {total}"]
    repeated = send_request("POST", f"{index.gateway_url}/_search/scroll", second_request).body["hits"]["hits"]
    return (
        [] if repeated == hits[body["size"] : 2 * body["size"]] else [f"the second page of scroll {number} has changed"]
    )


def reproduce() -> list[str]:
    generator, stopped = random.Random(1), threading.Event()
    with Cluster("--regions", 1) as cluster, ThreadPoolExecutor(SCROLL_COUNT + 1) as executor:
        index = Index(cluster.get_url(), "listings", {"text": {"type": "text"}}, {"number_of_shards": 3})
        write_bulk(index, generator)

        def write_until_stopped() -> None:
            while not IS_CONTROL and not stopped.is_set():
                write_bulk(index, generator)

        writer = executor.submit(write_until_stopped)
        try:
            return sum(executor.map(lambda number: check_scroll(index, number), range(SCROLL_COUNT)), [])
        finally:
            stopped.set()
            writer.result()


run_reproduction(reproduce)
