"""WR-27, BR-04, CN-01: an ordered feed that resumes at an earlier position must end with its last operation of each id.

`tidemark load` imports other ids beside a slow link, so low-priority writes queue at home. The feed sends a bulk of index operations, and its
process ends before the response. One second later it resumes at the start of that bulk, with at most 100 operations per bulk, and
then deletes the last listing. No node fails. The abandoned bulk must not execute after that confirmed delete.

--kill-gateway kills the feed's gateway instead, and the feed repeats the identical bulk at the other gateway, as the Java
clients do. --control waits for the response of the first bulk.
"""

import http.client
import json
import os
import signal
import subprocess
import sys
import time
import urllib.parse

from clients_feed_support import create_cluster
from clients_support import count_documents, create_index, refresh_index
from harness import CLI, IS_CONTROL, run_reproduction, send_request, wait_until

KILLS_GATEWAY = "--kill-gateway" in sys.argv
LISTING_COUNT = 400 if KILLS_GATEWAY else 1000
JOB_ROW_COUNT = 60_000


def encode_index_operations(document_ids: list[str]) -> str:
    lines = [line for key in document_ids for line in ({"index": {"_id": key}}, {"price": 50})]
    return "".join(json.dumps(line) + "\n" for line in lines)


def send_bulk(url: str, body: str) -> list[dict]:
    response = send_request("POST", f"{url}/listings/_bulk", body)
    if response.status != 200 or response.body["errors"]:
        raise RuntimeError(f"the bulk got {response.status}: {str(response.body)[-300:]}")
    return [next(iter(item.values())) for item in response.body["items"]]


def reproduce() -> list[str]:
    with create_cluster("--regions", 2, "--rtt", "80ms") as cluster:
        urls = cluster.read_endpoints()["regions"]["us-east"]["gateways"]
        leader = cluster.get_leader()
        first_url, second_url = sorted(urls, key=lambda url: send_request("GET", url).body["name"] == leader)
        first_pid = cluster.get_pid(send_request("GET", first_url).body["name"])
        create_index(second_url, "listings", {"price": {"type": "long"}}, allow_recreate="always", number_of_shards=1)
        send_bulk(second_url, encode_index_operations([f"earlier-{number}" for number in range(LISTING_COUNT)]))
        job_path = cluster.directory / "import.ndjson"
        rows = ({"id": f"import-{number}", "text": os.urandom(900).hex()} for number in range(JOB_ROW_COUNT))
        job_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        cluster.run_local("limit", "us-west", "--bandwidth", "4mbit")
        command = [CLI, "load", "--url", second_url, "--index", "listings", job_path]
        job = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            if not wait_until(lambda: count_documents(second_url, "listings") > LISTING_COUNT, 90):
                raise RuntimeError("load saved no row within 90 s")
            time.sleep(10)
            document_ids = [str(number) for number in range(LISTING_COUNT)]
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(first_url).netloc, timeout=60)
            headers = {"Content-Type": "application/x-ndjson"}
            connection.request("POST", "/listings/_bulk", encode_index_operations(document_ids), headers)
            start_time = time.monotonic()
            time.sleep(0.3)
            if IS_CONTROL:
                connection.getresponse().read()
            if KILLS_GATEWAY:
                os.kill(first_pid, signal.SIGKILL)
                send_bulk(second_url, encode_index_operations(document_ids))
            else:
                connection.close()
                time.sleep(1)
                for offset in range(0, LISTING_COUNT, 100):
                    send_bulk(first_url, encode_index_operations(document_ids[offset : offset + 100]))
            (delete_result,) = send_bulk(second_url, json.dumps({"delete": {"_id": document_ids[-1]}}) + "\n")
            print(f"{time.monotonic() - start_time:.1f} s after the first bulk: {delete_result}")
            time.sleep(12)
            if job.poll() is not None:
                raise RuntimeError(f"load ended early, with exit code {job.returncode}")
        finally:
            job.kill()
            job.wait()
        refresh_index(second_url, "listings")
        response = send_request("GET", f"{second_url}/listings/_doc/{document_ids[-1]}")
        if response.status not in (200, 404):
            raise RuntimeError(f"the read got {response.status}: {response.body}")
        if response.status == 200:
            return [
                f"listing {document_ids[-1]} was deleted at _seq_no {delete_result['_seq_no']},"
                f" but is live at _seq_no {response.body['_seq_no']}"
            ]
        return []


run_reproduction(reproduce)
