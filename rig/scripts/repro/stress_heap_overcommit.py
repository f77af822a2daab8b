"""With the default heap of `local up`, large but permitted requests together end processes.

Promises LM-04 and LM-10. During a rebuild of 10,000 listings of 4 kB, for up to 60 s, 8 clients send bulks of 39 MB (the limit
is 100 MB), and 8 clients read pages of 39 MB (the limit is 50 MB) with a `terms` aggregation, through both gateways.
Expected: any HTTP status, and every process keeps running.

With --control, there is one client of each kind. `--heap 4g` changes the heap from the default of 1g.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import StressCluster, create_index, encode_json, load_documents

DURATION_SECONDS = 60
DOCUMENT_COUNT = 10_000
MAX_REQUESTS_PER_CLIENT = 60
CLIENTS_PER_KIND = 1 if IS_CONTROL else 8


def reproduce() -> list[str]:
    with StressCluster() as cluster:
        keyword = {"type": "keyword", "index": False}
        properties = {"description": {**keyword, "fields": {"copy": keyword}}, "price": {"type": "double"}}
        create_index(cluster.get_url(), "listings", properties, {"number_of_shards": 3})
        documents = [
            {"price": index, "description": " ".join(f"w{index * word % 50_021}" for word in range(570))}
            for index in range(DOCUMENT_COUNT)
        ]
        load_documents(cluster.get_url(), "listings", documents)
        bulk_body = "".join(
            f'{{"index":{{"_id":"{index}"}}}}\n{encode_json(document)}\n' for index, document in enumerate(documents)
        ).encode()
        send_request(
            "POST",
            f"{cluster.get_url()}/listings/_rebuild",
            {"settings": {"number_of_shards": 6}, "keep_previous": "10m"},
        )
        start_time = time.monotonic()
        status_counts: Counter = Counter()

        def run_client(client_index: int) -> None:
            field_name = ("description", "description.copy")[client_index // 2 % 2]
            search_body = {"size": DOCUMENT_COUNT, "aggs": {"descriptions": {"terms": {"field": field_name}}}}
            endpoint, body = ("_bulk", bulk_body) if client_index < CLIENTS_PER_KIND else ("_search", search_body)
            url = f"{cluster.get_url(gateway_index=client_index % 2)}/listings/{endpoint}"
            for _ in range(MAX_REQUESTS_PER_CLIENT):
                remaining_seconds = DURATION_SECONDS - (time.monotonic() - start_time)
                if remaining_seconds <= 0 or cluster.list_exited_nodes():
                    return
                status_counts[
                    endpoint, send_request("POST", url, body, timeout=min(20, remaining_seconds + 1)).status
                ] += 1
                time.sleep(0.5)

        with ThreadPoolExecutor(2 * CLIENTS_PER_KIND) as pool:
            list(pool.map(run_client, range(2 * CLIENTS_PER_KIND)))
        print(
            f"after {time.monotonic() - start_time:.0f} s with bulks of {len(bulk_body)} bytes: {dict(status_counts)}"
        )
        exits = cluster.describe_exits()
        return [exits] if exits else []


run_reproduction(reproduce)
