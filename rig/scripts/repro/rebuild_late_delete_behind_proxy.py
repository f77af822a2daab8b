"""WR-01: a `DELETE /index` that waits at a paused gateway, on an open connection, deletes the recreated index.

A proxy that has answered its client with 504 can keep such a connection. The client repeats the delete through another
gateway, creates the index again and saves a document. The control sends a search in place of the delete. Both variants
also check that a pipelined delete still applies to the index that the request before it has created.
"""

import os
import re
import signal
import socket
import time
import urllib.parse

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import require_status


def recreate_index(url: str) -> None:
    require_status(send_request("DELETE", f"{url}/listings"), 200, 404)
    require_status(send_request("PUT", f"{url}/listings", {"settings": {"number_of_shards": 1}}), 200)
    require_status(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", {}), 201)


def send_during_pause(cluster: Cluster, *request_lines: str) -> list[int]:
    """Pipelines request_lines to a paused gateway, recreates the index elsewhere, and returns their statuses."""
    gateway_index = 1 if cluster.get_leader() == "us-east-2" else 0
    address = urllib.parse.urlsplit(cluster.get_url(gateway_index=gateway_index))
    process_id = cluster.get_pid(f"us-east-{gateway_index + 2}")
    requests = "\r\n".join(f"{line} HTTP/1.1\r\nHost: localhost\r\n" for line in request_lines)
    with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
        os.kill(process_id, signal.SIGSTOP)
        try:
            time.sleep(0.1)
            connection.sendall(f"{requests}Connection: close\r\n\r\n".encode())
            time.sleep(2)
            recreate_index(cluster.get_url(gateway_index=1 - gateway_index))
        finally:
            os.kill(process_id, signal.SIGCONT)
        return [int(status) for status in re.findall(r"HTTP/1.1 (\d+)", connection.makefile().read())]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        recreate_index(url)
        statuses = send_during_pause(cluster, "GET /listings/_search" if IS_CONTROL else "DELETE /listings")
        print(f"the waiting request got {statuses}")
        if send_request("GET", f"{url}/listings/_doc/1").status == 404:
            return ["the saved document is gone"]
        statuses = send_during_pause(cluster, "PUT /scratch", "DELETE /scratch")
        return [] if statuses == [200, 200] else [f"a pipelined creation and deletion got {statuses}"]


run_reproduction(reproduce)
