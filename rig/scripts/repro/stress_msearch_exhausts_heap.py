"""Four concurrent `_msearch` requests of 4.6 kB end the gateway's process with OutOfMemoryError.

Promises LM-04, LM-06, LM-08 and LM-10. The index has 10,000 listings of 4 kB in 3 shards. Each request has 256 items (the
limit) with `size: 10000` (the limit). The burst is sent up to 3 times. Expected: 200 with a 400 or 429 for the items that do
not fit, or 413 or 429, and every process keeps running.

With --control, the items have `size: 10`. `--heap 4g` changes the heap from the default of 1g.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, wait_until
from stress_support import StressCluster, create_index, load_documents, send_timed_request

BURST_COUNT = 3
CLIENT_COUNT = 4
ITEM_COUNT = 256
PAGE_SIZE = 10 if IS_CONTROL else 10_000


def reproduce() -> list[str]:
    with StressCluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "double"}}, {"number_of_shards": 3})
        load_documents(
            url, "listings", ({"description": "wool coat " * 400, "price": index} for index in range(10_000))
        )
        search_url = f"{url}/listings/_msearch?filter_path=responses.status"
        body = f'{{}}\n{{"size":{PAGE_SIZE}}}\n' * ITEM_COUNT
        for burst_index in range(BURST_COUNT):
            results = pool.map(lambda _: send_timed_request("POST", search_url, body, timeout=12), range(CLIENT_COUNT))
            print(
                f"burst {burst_index} (status, seconds):", [(response.status, seconds) for response, seconds in results]
            )
            if exits := wait_until(cluster.describe_exits, timeout=1):
                return [f"in burst {burst_index}, {exits}"]
    return []


run_reproduction(reproduce)
