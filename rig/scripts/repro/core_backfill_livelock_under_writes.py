"""RB-01, RB-15, BR-11: a paced backfill makes no progress while its shard takes many writes.

The rate cap lets the rebuild end in about 35 s. Expected: it ends under writes too. The control sends the same rate of
writes to 20,000 ids, instead of to all ids. It needs five cores of its own.
"""

import base64
import itertools
import random
import threading
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import get_rebuild_status, index_documents, require_status
from region_support import create_index, log_step, require_condition, set_backfill_rate

DOCUMENT_COUNT = 240_000
BULK_SIZE = 2_000
WRITES_PER_SECOND = 16_000
MAX_RATE = "5mbit"
REBUILD_TIMEOUT = 85
MIN_WRITES_PER_SECOND = 14_000


def send_updates(url: str, stop: threading.Event, bulk_statuses: list[int]) -> None:
    template = '{"update":{"_id":"%d"}}\n{"doc":{},"detect_noop":false}\n'
    starts = range(0, 20_000 if IS_CONTROL else DOCUMENT_COUNT, BULK_SIZE)
    for body in itertools.cycle("".join(template % i for i in range(start, start + BULK_SIZE)) for start in starts):
        next_time = time.monotonic() + BULK_SIZE / WRITES_PER_SECOND
        bulk_statuses.append(send_request("POST", f"{url}/listings/_bulk?filter_path=errors", body).status)
        if stop.wait(max(0, next_time - time.monotonic())):
            return


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, stop = cluster.get_url(), threading.Event()
        create_index(url, "listings", replica_count=0)
        sources = ({"padding": base64.b64encode(random.randbytes(60)).decode()} for _ in range(DOCUMENT_COUNT))
        index_documents(url, "listings", ((str(i), source) for i, source in enumerate(sources)), 4000)
        set_backfill_rate(url, MAX_RATE)
        bulk_statuses: list[int] = []
        threading.Thread(target=send_updates, args=(url, stop, bulk_statuses), daemon=True).start()
        require_status(send_request("POST", f"{url}/listings/_rebuild", {"source": "home"}), 202)
        try:
            for elapsed in range(5, REBUILD_TIMEOUT + 1, 5):
                time.sleep(5)
                progress = get_rebuild_status(url, "listings").get("regions", {}).get("us-east", {})
                write_rate = bulk_statuses.count(200) * BULK_SIZE // elapsed
                log_step(f"{write_rate} writes/s; {progress}")
                if progress.get("state") == "active":
                    require_condition(write_rate >= MIN_WRITES_PER_SECOND, f"at least {MIN_WRITES_PER_SECOND} writes/s")
                    return []
            return [f"the rebuild has not ended after {REBUILD_TIMEOUT} s at {MAX_RATE}: {progress}"]
        finally:
            stop.set()


run_reproduction(reproduce)
