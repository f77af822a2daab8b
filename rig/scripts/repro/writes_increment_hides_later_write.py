#!/usr/bin/env python3
"""An abandoned write replaces a later, confirmed one if another client's increment precedes it at its gateway (1010).

Expected: each listing stays [sold]. --control sends no increment.
"""

import http.client
import json
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from clients_feed_support import create_cluster
from harness import IS_CONTROL, run_reproduction, send_request

LISTING_COUNT = 15


def reproduce() -> list[str]:
    with create_cluster("--regions", 2, "--rtt", "400ms") as cluster, ThreadPoolExecutor() as executor:
        home_url, remote_url = (f"{cluster.get_url(region)}/listings" for region in ("us-east", "us-west"))
        send_request("PUT", home_url, {})
        increment = {"script": "ctx._source.views++"}
        for number in range(LISTING_COUNT):
            if send_request("PUT", f"{remote_url}/_doc/{number}", {"state": "new", "views": 0}).status != 201:
                raise RuntimeError(f"cannot create the listing [{number}]")
            send_request("POST", f"{remote_url}/_update/{number}", increment)
        states = []
        for number in range(LISTING_COUNT):
            if not IS_CONTROL:
                executor.submit(send_request, "POST", f"{remote_url}/_update/{number}", increment)
            time.sleep(0.03)
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(remote_url).netloc)
            body = json.dumps({"doc": {"state": "open"}})
            connection.request("POST", f"/listings/_update/{number}", body, {"Content-Type": "application/json"})
            time.sleep(0.03)
            connection.close()
            sale = send_request("POST", f"{home_url}/_update/{number}", {"doc": {"state": "sold"}})
            if sale.status != 200:
                raise RuntimeError(f"expected status 200 for the sale, got {sale}")
            time.sleep(1.2)
            send_request("POST", f"{home_url}/_refresh")
            states.append(send_request("GET", f"{home_url}/_doc/{number}").body["_source"]["state"])
        reverted_count = sum(state != "sold" for state in states)
        return [f"{reverted_count} of {LISTING_COUNT} confirmed sales were replaced"] if reverted_count else []


run_reproduction(reproduce)
