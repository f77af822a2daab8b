#!/usr/bin/env python3
"""CL-01: three calls of opensearch-java 3.10.0 and the Node client 3.10.0 fail. The script sends their requests.

--control sends integral bounds, one alias name, and no min_watermark with the second page.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster, require_success


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", {"created": {"type": "date"}})
        index.write_documents((number, {"created": "2024-01-01"}) for number in range(3))
        for alias in ("first", "second"):
            require_success(send_request("PUT", f"{index.url}/_alias/{alias}"))
        # opensearch-java writes a numeric FieldDateMath as a double.
        bounds = '{"min": 1700000000000, "max": 1710000000000}' if IS_CONTROL else '{"min": 1.7E12, "max": 1.71E12}'
        histogram = '{"field": "created", "calendar_interval": "month", "extended_bounds": ' + bounds + "}"
        search_body = '{"aggs": {"months": {"date_histogram": ' + histogram + "}}}"
        alias_url = f"{index.url}/_alias/first" + ("" if IS_CONTROL else ",second")
        # The Node helpers repeat their transport options, in which docs/clients.md puts min_watermark, for each page.
        scroll_url = f"{index.gateway_url}/_search/scroll" + (
            "" if IS_CONTROL else f"?min_watermark={index.last_seq_no}"
        )
        scroll_body = {"scroll_id": index.run_search({"size": 1}, "&scroll=1m")["_scroll_id"]}
        responses = {
            "Java dateHistogram with numeric extendedBounds": send_request("POST", f"{index.url}/_search", search_body),
            "Java deleteAlias with two names": send_request("DELETE", alias_url),
            "Node helpers.scrollSearch with a met min_watermark": send_request("POST", scroll_url, scroll_body),
        }
        return [
            f"{name} gets {response.status}: {str(response.body)[:200]}"
            for name, response in responses.items()
            if response.status != 200
        ]


run_reproduction(reproduce)
