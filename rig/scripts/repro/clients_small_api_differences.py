"""Small broken promises of the HTTP API: CL-03, CL-06, CL-07, LM-01 and WR-06.

Where a case compares with OpenSearch, the expected value is that of 3.5. --control sends the nearest request that works.
"""

import json
import re
import socket
import time
import urllib.parse

from clients_support import create_index, index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until


def send_pipelined(url: str, requests: list[tuple[str, str, str]]) -> list[int]:
    """Sends the (method, path, body) triples in one write, and returns their statuses."""
    address = urllib.parse.urlsplit(url)
    text = ""
    for number, (method, path, body) in enumerate(requests, 1):
        connection_header = "close" if number == len(requests) else "keep-alive"
        text += f"{method} {path} HTTP/1.1\r\nHost: {address.netloc}\r\nConnection: {connection_header}\r\n"
        text += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
        connection.sendall(text.encode())
        return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", connection.makefile("rb").read())]


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 2) as cluster:
        url, remote_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(url, "items", {"price": {"type": "double"}})
        index_documents(url, "items", [("1.1", {"price": 1}), ("1.10", {"price": 2})])

        write_path = "/items/_doc/new" + ("?refresh=true" if IS_CONTROL else "")
        statuses = send_pipelined(
            remote_url, [("PUT", write_path, "{}"), ("POST", "/items/_refresh", ""), ("GET", "/items/_doc/new", "")]
        )
        if statuses[2] != 200:
            violations.append(
                f"CL-07: a pipelined write, _refresh and get returned {statuses}; the get overtook the refresh"
            )

        key = "*" if IS_CONTROL else r"*-5\.0"
        body = {"size": 0, "aggs": {"prices": {"range": {"field": "price", "keyed": True, "ranges": [{"to": 5}]}}}}
        response = send_request(
            "POST", f"{url}/items/_search?filter_path=aggregations.prices.buckets.{urllib.parse.quote(key)}", body
        )
        if response.status == 200 and not response.body:
            violations.append("CL-07: a filter_path with an escaped dot returned {}, expected the bucket *-5.0")

        document_id = '"1.10"' if IS_CONTROL else "1.10"
        response = send_request("POST", f"{url}/items/_mget", f'{{"ids": [{document_id}]}}')
        if response.status == 200 and response.body["docs"][0]["_id"] != "1.10":
            violations.append(f"_mget of the numeric id 1.10 returned the document {response.body['docs'][0]['_id']}")

        actions = [{"remove": {"index": "*", "alias": "current"}}, {"add": {"index": "items", "alias": "current"}}]
        response = send_request("POST", f"{url}/_aliases", {"actions": actions[IS_CONTROL:]})
        if response.status != 200:
            violations.append(f"CL-06: {json.dumps(actions)} returned {response.status} for a new alias, expected 200")

        send_checked("PUT", f"{url}/items/_alias/items-alias")
        response = send_request("HEAD", f"{url}/_alias/missing" + ("" if IS_CONTROL else ",items-alias"))
        if response.status == 200:
            violations.append("CL-06: HEAD of one missing and one existing alias returned 200, expected 404")

        parameter = "unknown=xyz" if IS_CONTROL else "slices=xyz&scroll_size=xyz"
        if (
            send_request("POST", f"{url}/items/_delete_by_query?{parameter}", {"query": {"match_none": {}}}).status
            != 400
        ):
            violations.append(f"LM-01: _delete_by_query ignores {parameter}, which no document lists")

        definition = send_checked("GET", f"{url}/items").body["items"]
        if IS_CONTROL:
            del definition["aliases"]
        response = send_request("POST", f"{url}/items/_rebuild", definition)
        if response.status != 202:
            violations.append(f"CL-03: a rebuild refused the output of GET /items: {response.body['error']['reason']}")

        if not IS_CONTROL:
            cluster.run_local("cut", "us-west")
            wait_until(
                lambda: "unreachable" in str(send_request("PUT", f"{remote_url}/items/_doc/cut", {}, 60).body), 90
            )
            start_time = time.monotonic()
            response = send_request("PUT", f"{remote_url}/items/_doc/cut", {}, 60)
            elapsed_seconds = time.monotonic() - start_time
            cluster.run_local("heal")
            if elapsed_seconds > 2.5:
                violations.append(
                    f"WR-06: long after a cut, a write got {response.status} after {elapsed_seconds:.1f} s, not at once"
                )
    return violations


run_reproduction(reproduce)
