"""SE-16: on a healthy cluster under bulk writes, overlapping _delete_by_query requests stop half-way with 503 or 409.

--control omits the bulks.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from search_support import Index

SELLER_COUNT = 8
LISTINGS_PER_SELLER = 40_000
WORDS = [f"w{number}" for number in range(20_000)]


def delete_seller(index: Index, seller: int) -> list[str]:
    time.sleep(3 + seller)
    body = {"query": {"term": {"seller": seller}}}
    response = send_request("POST", f"{index.url}/_delete_by_query", body, timeout=120)
    print(seller, response.status, str(response.body)[:100])
    if response.status in (409, 503):
        return [f"the request for seller {seller} got {response.status}: {response.body['error']['reason']}"]
    if response.status != 200:
        raise RuntimeError(f"expected status 200, 409 or 503, got {response.status}: {response.body}")
    return []


def reproduce() -> list[str]:
    generator, stopped = random.Random(1), threading.Event()
    with Cluster("--regions", 1) as cluster, ThreadPoolExecutor(SELLER_COUNT + 1) as executor:
        properties = {"text": {"type": "text"}, "seller": {"type": "integer"}}
        index = Index(cluster.get_url(), "listings", properties, {"number_of_shards": 24, "number_of_replicas": 1})
        index.write_documents(
            (number, {"seller": number % SELLER_COUNT}) for number in range(SELLER_COUNT * LISTINGS_PER_SELLER)
        )
        index.count_documents()

        def write_until_stopped() -> None:
            while not IS_CONTROL and not stopped.is_set():
                index.write_documents(
                    (f"other-{number}", {"text": " ".join(generator.choices(WORDS, k=100))})
                    for number in generator.sample(range(30_000), 2000)
                )

        writer = executor.submit(write_until_stopped)
        try:
            return sum(executor.map(lambda seller: delete_seller(index, seller), range(SELLER_COUNT)), [])
        finally:
            stopped.set()
            writer.result()
            for node in cluster.read_endpoints()["nodes"]:
                print(f"{node} closed {cluster.read_log(node).count('Closing the point in time')} points for heap")


run_reproduction(reproduce)
