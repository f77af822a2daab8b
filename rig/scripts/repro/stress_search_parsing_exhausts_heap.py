#!/usr/bin/env python3
"""Parsing one search exhausts a gateway's heap of 1 GB (LM-04, LM-10).

Cases: pit_id, range_keys, field_path, field_pattern. --control sends as many bytes with a short format,
or without separators.
"""

import base64
import time

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, describe_response, encode_json, run_cases, send_timed_request


def send_search(cluster: StressCluster, index: str, body: dict) -> str:
    create_index(cluster.get_url(), index, {"created": {"type": "date"}})
    text = encode_json(body)
    response, seconds = send_timed_request("POST", f"{cluster.get_url()}/{index}/_search", text, timeout=90)
    print(f"  {len(text.encode())} bytes: {describe_response(response)} after {seconds} s")
    time.sleep(2)
    return cluster.describe_exits()


def send_range_keys(cluster: StressCluster) -> str:
    date_format = "yyyy" if IS_CONTROL else f"'{'€' * 1000}'yyyy"
    aggregation = {"range": {"field": "created", "format": date_format, "ranges": [{"from": 1, "to": 2}] * 1024}}
    return send_search(cluster, "ranges", {"aggs": {f"a{number}": aggregation for number in range(300)}})


def send_field_path(cluster: StressCluster) -> str:
    return send_search(cluster, "paths", {"query": {"exists": {"field": ("aa" if IS_CONTROL else "a.") * 27_000_000}}})


def send_field_pattern(cluster: StressCluster) -> str:
    return send_search(cluster, "patterns", {"stored_fields": [("aa" if IS_CONTROL else "a*") * 27_000_000]})


def close_point_with_large_id(cluster: StressCluster) -> str:
    point_id = base64.urlsafe_b64encode((b"aa" if IS_CONTROL else b"a/") * 20_100_000).decode()
    url = f"{cluster.get_url()}/_search/point_in_time"
    response, seconds = send_timed_request("DELETE", url, {"pit_id": point_id}, timeout=90)
    print(f"  {describe_response(response)} after {seconds} s")
    time.sleep(2)
    return cluster.describe_exits()


CASES = {
    "pit_id": close_point_with_large_id,
    "range_keys": send_range_keys,
    "field_path": send_field_path,
    "field_pattern": send_field_pattern,
}

if __name__ == "__main__":
    run_reproduction(lambda: run_cases(CASES))
