"""RD-10, RD-12, LM-04: after one burst of large searches, some get no response until long after their `timeout`.

No fault. An index node drops a reply if its queue to the gateway exceeds `transport.max_outbound_bytes`, and tells
nobody. The gateway waits for the call's timeout of 60 s, although the cluster is idle. Any status within
CLIENT_TIMEOUT_SECONDS passes. --control sends the same searches four at a time.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import create_index, index_documents
from harness import IS_CONTROL, Cluster, run_reproduction, send_request

DOCUMENT_COUNT = 500
DOCUMENT_BYTES = 20_000
SEARCH_COUNT = 100
CLIENT_TIMEOUT_SECONDS = 40


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--heap", "1g") as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "long"}}, number_of_shards=3)
        documents = (
            (number, {"text": random.randbytes(DOCUMENT_BYTES // 2).hex()}) for number in range(DOCUMENT_COUNT)
        )
        index_documents(url, "listings", documents, batch_size=100)

        def time_search(_: int) -> tuple[int, float]:
            start_time = time.monotonic()
            body = {"size": DOCUMENT_COUNT, "timeout": "10s"}
            response = send_request("POST", f"{url}/listings/_search", body, CLIENT_TIMEOUT_SECONDS)
            return response.status, time.monotonic() - start_time

        with ThreadPoolExecutor(4 if IS_CONTROL else SEARCH_COUNT) as executor:
            results = list(executor.map(time_search, range(SEARCH_COUNT)))
        status_counts = collections.Counter(status for status, _ in results)
        slowest_seconds = max((seconds for status, seconds in results if status), default=0)
        print(f"statuses (0 is no response): {dict(status_counts)}; the slowest response took {slowest_seconds:.1f} s")
        violations = [
            f"{node} ended with OutOfMemoryError"
            for node in cluster.read_endpoints()["nodes"]
            if "OutOfMemoryError" in cluster.read_log(node)
        ]
        if status_counts[0]:
            violations.append(
                f"{status_counts[0]} of {SEARCH_COUNT} searches with a timeout of 10 s got no response within "
                f"{CLIENT_TIMEOUT_SECONDS} s; all others ended within {slowest_seconds:.1f} s"
            )
        return violations


run_reproduction(reproduce)
