"""SE-07: the `filter_path` of a search is bounded by `search.timeout`, and not by the search's own `timeout`.

--control sends one pattern.
"""

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, describe_response, load_documents, send_timed_request

TIMEOUT_SECONDS = 5


def reproduce() -> list[str]:
    with StressCluster() as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "long"}})
        load_documents(url, "listings", [{"price": 0}, {"price": 60_000}])
        patterns = ",".join(f"**.{number}" for number in range(1 if IS_CONTROL else 500))
        children = {name: {"stats": {"field": "price"}} for name in "abc"}
        body = {"size": 0, "aggs": {"prices": {"histogram": {"field": "price", "interval": 1}, "aggs": children}}}
        search_url = f"{url}/listings/_search?timeout={TIMEOUT_SECONDS}s&filter_path={patterns}"
        response, seconds = send_timed_request("POST", search_url, body, timeout=60)
        summary = f"a search with a timeout of {TIMEOUT_SECONDS} s got {describe_response(response)} after {seconds} s"
        print(summary)
        return [summary] if seconds > TIMEOUT_SECONDS + 1 else []


run_reproduction(reproduce)
