"""SC-05: a revoked key keeps reading and deleting while _mget requests with a _source filter occupy the gateway's workers.

The key file is reloaded by a task in the workers' queue. --control sends no _mget.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction
from security_support import require_success, send_secure_request

MAX_REVOCATION_SECONDS = 5
REQUEST_COUNT = 2 * len(os.sched_getaffinity(0))
DOCUMENT_COUNT = 60
PATTERNS = ",".join(f"*.internal_{number}" for number in range(200))


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        url = f"{cluster.get_url()}/listings"
        require_success(send_secure_request(cluster, "admin", "PUT", url, {}))
        for document_id in range(DOCUMENT_COUNT):
            require_success(send_secure_request(cluster, "write", "PUT", f"{url}/_doc/{document_id}", {}))
        source = {"title": "wool coat", "history": [{"price": price} for price in range(20_000)]}
        require_success(send_secure_request(cluster, "write", "PUT", f"{url}/_doc/large?refresh=true", source))
        lookup = ("POST", f"{url}/_mget?_source_excludes={PATTERNS}", {"ids": ["large"] * 20})
        lookups = [
            executor.submit(send_secure_request, cluster, "read", *lookup)
            for _ in range(0 if IS_CONTROL else REQUEST_COUNT)
        ]
        time.sleep(1)
        for key_file in cluster.directory.rglob("api-keys.txt"):
            lines = key_file.read_text().splitlines(keepends=True)
            key_file.write_text("".join(line for line in lines if not line.startswith("write ")))
        revocation_time, accepted_seconds = time.monotonic(), 0.0
        for document_id in range(DOCUMENT_COUNT):
            elapsed_seconds = time.monotonic() - revocation_time
            status = send_secure_request(cluster, "write", "DELETE", f"{url}/_doc/{document_id}").status
            if status == 401:
                break
            accepted_seconds = elapsed_seconds if status == 200 else accepted_seconds
            time.sleep(0.5)
        print(f"last delete after {accepted_seconds:.1f} s; _mget: {[lookup.result().status for lookup in lookups]}")
        if accepted_seconds > MAX_REVOCATION_SECONDS:
            return [f"a key deleted a document with a request sent {accepted_seconds:.1f} s after its revocation"]
        return []


run_reproduction(reproduce)
