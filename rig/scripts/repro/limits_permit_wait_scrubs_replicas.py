"""A read that waits for a large-read permit is taken for a corrupt file, and the node checksums its replicas.

journal/internals/replicas.md: a whole commit is verified at once only after an unexpected exception, and otherwise at 8 MB/s.
For 12 s, 12 clients read pages of about 6 MB. Thread dumps of the index nodes are searched for the forced verification.
Expected: no dump contains it. With --control, the pages are below the 1 MB from which a read needs a permit.
"""

import os
import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import StressCluster, create_index, load_documents

CLIENT_COUNT = 12
DUMP_COUNT = 40
PAGE_SIZE = 20 if IS_CONTROL else 300


def reproduce() -> list[str]:
    with StressCluster("--regions", 1, "--set", "index.commit_interval=2s") as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "long"}}, {"number_of_shards": 1})
        documents = ({"price": index, "description": random.randbytes(10_000).hex()} for index in range(5000))
        load_documents(url, "listings", documents)
        time.sleep(5)
        status_counts: Counter = Counter()
        deadline = time.monotonic() + 12

        def run_client() -> None:
            while time.monotonic() < deadline:
                status_counts[send_request("POST", f"{url}/listings/_search", {"size": PAGE_SIZE}).status] += 1

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            for _ in range(CLIENT_COUNT):
                pool.submit(run_client)
            for _ in range(DUMP_COUNT):
                time.sleep(0.3)
                for node in cluster.list_nodes():
                    os.kill(cluster.get_pid(node), signal.SIGQUIT)
        logs = {node: cluster.read_log(node) for node in cluster.list_nodes()}
        if not all("Full thread dump" in log for log in logs.values()):
            raise RuntimeError("a node's log has no thread dump")
        frame_counts = {node: log.count("LuceneShardStorage.verifyCommit") for node, log in logs.items()}
        print(f"statuses={dict(status_counts)}; verifyCommit in {DUMP_COUNT} dumps per node: {frame_counts}")
        return [f"reads of intact replicas force verifications: {frame_counts}"] if any(frame_counts.values()) else []


run_reproduction(reproduce)
