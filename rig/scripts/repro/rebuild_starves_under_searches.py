"""BR-12, RB-01: a rebuild does not end while searches queue.

Six clients each send one slow search at a time to a node with one search thread, and a writer updates about 500
documents a second. Expected: the rebuild ends within 150 s, and no search fails other than with 429. The control has no
search load.
"""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import get_rebuild_state, get_rebuild_status
from region_support import create_index, send_checked, write_documents

DOCUMENT_COUNT = 200_000
CLIENT_COUNT = 0 if IS_CONTROL else 6


def send_searches(url: str, stopped: threading.Event) -> Counter:
    statuses: Counter = Counter()
    while not stopped.is_set():
        clauses = [{"match": {"title": {"query": str(random.randrange(10**5)), "fuzziness": 2}}} for _ in range(2)]
        statuses[send_request("POST", f"{url}/listings/_search", {"query": {"bool": {"should": clauses}}}).status] += 1
    return statuses


def send_writes(url: str, stopped: threading.Event) -> None:
    while not stopped.wait(0.1):
        write_documents(url, "listings", random.sample(range(DOCUMENT_COUNT), 50), padding_bytes=100)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--set", "search.threads=1") as cluster, ThreadPoolExecutor(CLIENT_COUNT + 1) as pool:
        url = cluster.get_url()
        create_index(url, "listings", replica_count=0)
        write_documents(url, "listings", range(DOCUMENT_COUNT), padding_bytes=100)
        send_checked("POST", f"{url}/_refresh")
        stopped = threading.Event()
        try:
            writer = pool.submit(send_writes, url, stopped)
            clients = [pool.submit(send_searches, url, stopped) for _ in range(CLIENT_COUNT)]
            time.sleep(5)
            start_time = time.monotonic()
            send_checked("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": 3}})
            is_active = wait_until(lambda: get_rebuild_state(url, "listings") == "active", 150)
            summary = f"after {time.monotonic() - start_time:.0f} s: {get_rebuild_status(url, 'listings')}"
        finally:
            stopped.set()
        writer.result()
        statuses = sum((client.result() for client in clients), Counter())
        print(f"{summary}; searches by status: {dict(statuses)}")
        violations = [] if is_active else [f"the rebuild has not ended {summary}"]
        return violations + ([f"searches failed: {dict(statuses)}"] if set(statuses) - {200, 429} else [])


run_reproduction(reproduce)
