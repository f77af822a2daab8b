"""One document with a long dotted key makes every plain read with a `_source` filter spin far past its timeout.

Promises SE-07, RD-10 and RD-12. The document has 580 kB: an unmapped key with 20,000 dots, whose object has 50,000 keys.
Then 8 searches with `_source: ["title"]` and `timeout: 1s` match it. Expected: the write gets 400, or each search gets 200,
429 or 504, and afterwards a search of another index is answered.

With --control, the key has 2 dots. `--heap 4g` changes the heap from the default of 1g.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import StressCluster, create_index, describe_response, encode_json, send_timed_request

SEARCH_COUNT = 8
SETTLE_SECONDS = 10


def reproduce() -> list[str]:
    violations = []
    with StressCluster() as cluster:
        url = cluster.get_url()
        for index in "listings", "other":
            create_index(url, index, {"title": {"type": "text"}}, {"number_of_shards": 3})
        key = "x" + ".a" * (2 if IS_CONTROL else 20_000)
        document = encode_json({"title": "coat", key: {f"k{index}": 1 for index in range(50_000)}})
        print("write:", describe_response(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", document), 80))
        body = {"timeout": "1s", "_source": ["title"]}
        with ThreadPoolExecutor(SEARCH_COUNT) as pool:
            results = list(
                pool.map(
                    lambda _: send_timed_request("POST", f"{url}/listings/_search", body, timeout=15),
                    range(SEARCH_COUNT),
                )
            )
        print("searches (status, seconds):", [(response.status, seconds) for response, seconds in results])
        if unanswered_count := sum(response.status == 0 for response, _ in results):
            violations.append(
                f"{unanswered_count} of {SEARCH_COUNT} searches with timeout=1s had no response after 15 s"
            )
            time.sleep(SETTLE_SECONDS)
        busy_cores = cluster.measure_busy_cores()
        response, seconds = send_timed_request("GET", f"{cluster.get_url(gateway_index=1)}/other/_search", timeout=10)
        print(f"busy cores: {busy_cores}; search of another index: {seconds} s, {describe_response(response, 100)}")
        if response.status != 200:
            violations.append(
                f"{SETTLE_SECONDS} s after the clients disconnected, a search of another index got {describe_response(response)}; busy cores: {busy_cores}"
            )
    return violations


run_reproduction(reproduce)
