"""SC-05: a revoked key reads documents that were written after its revocation, through reads that wait for min_watermark.

--control sends the reads after the revocation.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Response, run_reproduction, wait_until
from security_support import require_success, send_secure_request

DELAY_SECONDS = 15
SEQ_NO_OFFSET = 200


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster, ThreadPoolExecutor(2) as executor:
        url = f"{cluster.get_url()}/listings"

        def write_document(document_id: str) -> int:
            source = {"note": document_id}
            response = send_secure_request(cluster, "admin", "PUT", f"{url}/_doc/{document_id}", source)
            return require_success(response).body["_seq_no"]

        require_success(send_secure_request(cluster, "admin", "PUT", url, {}))
        min_watermark = write_document("earlier") + SEQ_NO_OFFSET

        def start_reads() -> dict[str, Future[Response]]:
            parameters = f"min_watermark={min_watermark}&freshness_timeout=30d"
            return {
                path: executor.submit(send_secure_request, cluster, "read", "GET", f"{url}/{path}?{parameters}")
                for path in ("_search", "_doc/after-revocation")
            }

        reads = {} if IS_CONTROL else start_reads()
        time.sleep(1)
        for key_file in cluster.directory.rglob("api-keys.txt"):
            lines = key_file.read_text().splitlines(keepends=True)
            key_file.write_text("".join(line for line in lines if not line.startswith("read ")))
        if not wait_until(lambda: send_secure_request(cluster, "read", "GET", url).status == 401, 10):
            raise RuntimeError("the revoked key is still accepted after 10 s")
        time.sleep(DELAY_SECONDS)
        reads = reads or start_reads()
        while write_document("after-revocation") < min_watermark:
            pass
        print({path: read.result().status for path, read in reads.items()})
        return [
            f"GET {path} returned a document that was written {DELAY_SECONDS} s after its key was revoked"
            for path, read in reads.items()
            if read.result().status == 200 and "after-revocation" in str(read.result().body)
        ]


run_reproduction(reproduce)
