"""One relay that cannot reach a shard's copies raises the read point past them, and searches fail under a bulk load (FT-01, RD-10).

Every node is up. The gateway and the two other relays reach every node. The control has the same load and no cut.
"""

import json
import random
import threading
import time

from harness import IS_CONTROL, run_reproduction, send_request
from history_support import PeriodicRequests, create_index, find_longest_outage, require_status
from partition_support import PartitionedCluster, create_nodes, enter_network_namespace

LOAD_SECONDS = 25


def send_bulks(url: str, seed: int, stop: threading.Event) -> None:
    generator = random.Random(seed)
    titles = (" ".join(f"w{generator.randrange(200_000)}" for _ in range(400)) for _ in range(300))
    body = "".join(
        f'{{"index":{{"_id":"{seed}-{number}"}}}}\n{json.dumps({"title": title})}\n'
        for number, title in enumerate(titles)
    )
    for _ in range(300):
        if not stop.is_set():
            send_request("POST", f"{url}/listings/_bulk?filter_path=errors", body)


def reproduce() -> list[str]:
    with PartitionedCluster(
        {**create_nodes("east", "log, relay, gateway"), **create_nodes("east", "index", 3, "index")}
    ) as cluster:
        url, stop = cluster.get_url("east-3"), threading.Event()
        analysis = {
            "filter": {"prefixes": {"type": "edge_ngram", "min_gram": 1, "max_gram": 8}},
            "analyzer": {"autocomplete": {"tokenizer": "standard", "filter": ["lowercase", "prefixes"]}},
        }
        require_status(
            send_request(
                "PUT",
                f"{url}/listings",
                {
                    "settings": {"analysis": analysis},
                    "mappings": {"properties": {"title": {"type": "text", "analyzer": "autocomplete"}}},
                },
            ),
            200,
        )
        time.sleep(2)
        holders = [
            node
            for node in cluster.list_nodes("index")
            if any((cluster.directory / "data" / node / "index").glob("*-*-*"))
        ]
        create_index(url, "sellers", 3)
        if not IS_CONTROL:
            cluster.cut_links(["east-2"], holders)
        for seed in range(3):
            threading.Thread(target=send_bulks, args=(url, seed, stop), daemon=True).start()
        with PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.2) as reads:
            time.sleep(LOAD_SECONDS)
        stop.set()
        failure_count = sum(read.response.status != 200 for read in reads.samples)
        outage_seconds, reason = find_longest_outage(reads.samples)
        summary = (
            f"{failure_count} of {len(reads.samples)} reads failed, for up to {outage_seconds:.1f} s in a row; the slowest took "
            f"{max(read.end - read.start for read in reads.samples):.1f} s {reason}"
        )
        print(summary)
        return [summary] if failure_count else []


enter_network_namespace()
run_reproduction(reproduce)
