"""SE-08, SE-15, LM-01: valid scrolls and composed searches get 400, and deeply nested patterns get 500.

--control sends the same requests without the trigger.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", {"brand": {"type": "keyword"}, "created": {"type": "date"}})
        index.write_documents((month, {"brand": "brand1", "created": f"2024-0{month}-01"}) for month in (1, 2))
        scroll_url = f"{cluster.get_url()}/_search/scroll"
        query = {"terms": {"brand": [f"brand{number}" for number in range(3 if IS_CONTROL else 3000)]}}
        large_id = index.run_search({"size": 1, "query": query}, "&scroll=1m")["_scroll_id"]
        small_ids = [index.run_search({}, "&scroll=1m")["_scroll_id"] for _ in range(1 if IS_CONTROL else 2)]
        months = {"field": "created", "calendar_interval": "month", "format": "yyyy", "keyed": not IS_CONTROL}
        date_format = "[" * (1 if IS_CONTROL else 7000) + "yyyy"
        searches = {
            "keyed top_hits": ({"aggs": {"a": {"date_histogram": months, "aggs": {"t": {"top_hits": {}}}}}}, 200),
            "collapse": (
                {"collapse": {"field": "brand"}, "docvalue_fields": ["brand"] * (1 if IS_CONTROL else 2)},
                200,
            ),
            "regex": (
                {"aggs": {"a": {"terms": {"field": "brand", "include": "(" * (1 if IS_CONTROL else 1000)}}}},
                400,
            ),
            "date format": ({"query": {"range": {"created": {"gte": "x", "format": date_format}}}}, 400),
        }
        results = [(name, index.send_once("_search", body), status) for name, (body, status) in searches.items()]
        results.append(("scroll id in the path", send_request("GET", f"{scroll_url}/{large_id}"), 200))
        results.append(("list of scroll ids", send_request("DELETE", f"{scroll_url}/{','.join(small_ids)}"), 200))
        return [
            f"{name}: expected status {expected}, got {response.status} {str(response.body)[:150]}"
            for name, response, expected in results
            if response.status != expected
        ]


run_reproduction(reproduce)
