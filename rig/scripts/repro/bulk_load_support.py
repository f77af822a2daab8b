"""Bulk loads that saturate a link, or that make the replay of an index slow."""

import json
import os
import threading
import time

from harness import send_request
from history_support import PeriodicRequests, compute_max_lag, create_bulk_body, require_condition

WRITER_COUNT = 6
TITLE_MAPPING = {"type": "text", "fields": {f"copy{number}": {"type": "text"} for number in range(12)}}


def send_text_bulk(url: str, bulk_number: int) -> None:
    body = "".join(
        f'{{"index":{{"_id":"{bulk_number}-{i}"}}}}\n{json.dumps({"title": os.urandom(400).hex(" ", 2)})}\n'
        for i in range(200)
    )
    require_condition(
        lambda: send_request("POST", f"{url}/listings/_bulk?filter_path=errors", body).body == {"errors": False},
        120,
        f"bulk {bulk_number} without errors",
    )


def measure_load_lag(url: str, region_url: str, index: str) -> float:
    """Runs an unthrottled bulk load into index for 12 s, and returns the highest lag at region_url in seconds."""
    body, stop = create_bulk_body(range(100), 10_000), threading.Event()

    def send_bulks() -> None:
        while not stop.is_set():
            send_request("POST", f"{url}/{index}/_bulk?filter_path=errors", body)

    with (
        PeriodicRequests(lambda i: send_request("PUT", f"{url}/{index}/_doc/s{i}", {"price": i}), 0.1) as writes,
        PeriodicRequests(lambda _: send_request("GET", f"{region_url}/{index}/_count"), 0.2) as reads,
    ):
        for _ in range(WRITER_COUNT):
            threading.Thread(target=send_bulks, daemon=True).start()
        time.sleep(12)
        stop.set()
        time.sleep(4)
    return compute_max_lag(writes.samples, reads.samples)
