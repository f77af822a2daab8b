"""RD-05, BR-07: /_search/scroll ignores X-Tidemark-Min-Watermark and X-Tidemark-Max-Lag.

Expected: 412, or the 400 that a search with a point in time gives for a demand. The control sends no demand.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from region_support import create_index, require_condition, send_checked, write_documents


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        seq_no = write_documents(url, "listings", range(2), padding_bytes=1)
        first_page = send_checked(
            "POST",
            f"{url}/listings/_search?scroll=5m&min_watermark={seq_no}&freshness_timeout=20s",
            {"size": 1, "sort": "price"},
        )
        delete_seq_no = send_checked("DELETE", f"{url}/listings/_doc/1?refresh=true")["_seq_no"]

        violations = []
        for headers in (
            [{}] if IS_CONTROL else [{"X-Tidemark-Min-Watermark": str(delete_seq_no)}, {"X-Tidemark-Max-Lag": "1ms"}]
        ):
            response = send_request(
                "POST",
                f"{url}/_search/scroll",
                {"scroll_id": first_page["_scroll_id"], "scroll": "5m"},
                headers=headers,
            )
            require_condition(
                response.status in (200, 400, 412), f"the scroll returns 200, 400 or 412, not {response.status}"
            )
            if headers and response.status == 200:
                ids = [hit["_id"] for hit in response.body["hits"]["hits"]]
                violations.append(
                    f"under {headers} the scroll returns 200 with the deleted ids {ids} and {response.body['_replication']}"
                )
        return violations


run_reproduction(reproduce)
