"""WR-01: a `DELETE /index` that its client has abandoned at a paused gateway deletes the recreated index.

The client closes its connection, repeats the delete through another gateway, creates the index again and saves a
document. The paused gateway also has searches of 150 other connections waiting. Eight rounds. The control abandons a
search in place of the delete.
"""

import os
import signal
import socket
import time
import urllib.parse

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import require_status

SEARCH = b"GET /listings/_search HTTP/1.1\r\nHost: localhost\r\n\r\n"
DELETE = b"DELETE /listings HTTP/1.1\r\nHost: localhost\r\n\r\n"


def open_connection(url: str) -> socket.socket:
    address = urllib.parse.urlsplit(url)
    return socket.create_connection((address.hostname, address.port))


def recreate_index(url: str) -> None:
    require_status(send_request("DELETE", f"{url}/listings"), 200, 404)
    require_status(send_request("PUT", f"{url}/listings", {"settings": {"number_of_shards": 1}}), 200)
    require_status(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", {}), 201)


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        for round_number in range(1, 9):
            gateway_index = 1 if cluster.get_leader() == "us-east-2" else 0
            paused_url, url = (cluster.get_url(gateway_index=index) for index in (gateway_index, 1 - gateway_index))
            process_id = cluster.get_pid(f"us-east-{gateway_index + 2}")
            recreate_index(paused_url)
            abandoned, *others = [open_connection(paused_url) for _ in range(151)]
            time.sleep(0.5)
            os.kill(process_id, signal.SIGSTOP)
            try:
                time.sleep(0.1)
                abandoned.sendall(SEARCH if IS_CONTROL else DELETE)
                abandoned.close()
                for connection in others:
                    connection.sendall(SEARCH * 20)
                recreate_index(url)
            finally:
                os.kill(process_id, signal.SIGCONT)
            time.sleep(4)
            for connection in others:
                connection.close()
            response = send_request("GET", f"{url}/listings/_doc/1")
            if response.status == 404:
                return [f"in round {round_number}, the saved document is gone: {response.body}"]
        return []


run_reproduction(reproduce)
