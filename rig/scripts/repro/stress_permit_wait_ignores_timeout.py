"""A read of over 1 MB waits for its permit past its timeout, and holds a search thread meanwhile.

Promises SE-07, RD-10 and RD-12. One slow aggregation with `timeout: 15s` holds the only permit of a 1 GB node. Then 8 searches
for 2 MB of hits, and one for a single hit, have `timeout: 1s`. Expected: each of them has a response within 5 s.

With --control, the 8 searches ask for 10 hits.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, load_documents, send_timed_request

MAX_RESPONSE_SECONDS = 5


def reproduce() -> list[str]:
    with StressCluster() as cluster, ThreadPoolExecutor(10) as pool:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "double"}}, {"number_of_shards": 1, "number_of_replicas": 0})
        load_documents(url, "listings", ({"price": index, "title": "wool coat " * 15} for index in range(20_000)))
        price_ranges = {"range": {"field": "price", "ranges": [{"from": -index} for index in range(1000)]}}
        searches = {
            "slow aggregation": {
                "timeout": "15s",
                "size": 0,
                "aggs": {"outer": {**price_ranges, "aggs": {"inner": price_ranges}}},
            }
        }
        searches |= {
            f"page {index}": {"timeout": "1s", "size": 10 if IS_CONTROL else 9000, "from": index} for index in range(8)
        }
        searches["single hit"] = {"timeout": "1s", "size": 1}
        futures = {}
        for name, body in searches.items():
            futures[name] = pool.submit(
                send_timed_request, "POST", f"{url}/listings/_search?filter_path=took", body, 40
            )
            time.sleep(1 if name == "slow aggregation" else 0.1)
        results = {name: (future.result()[0].status, future.result()[1]) for name, future in futures.items()}
    print("(status, seconds):", results)
    late_results = {
        name: result
        for name, result in results.items()
        if name != "slow aggregation" and result[1] > MAX_RESPONSE_SECONDS
    }
    return [f"searches with timeout=1s ended as (status, seconds): {late_results}"] if late_results else []


run_reproduction(reproduce)
