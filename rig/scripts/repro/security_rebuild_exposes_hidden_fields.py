"""SE-04: a rebuild whose mappings omit `_source` drops its `excludes` unconfirmed, so every reader gets the hidden field.

--control repeats `_source` in the rebuild.
"""

from clients_support import index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until

PROPERTIES = {"properties": {"title": {"type": "text"}}}
MAPPINGS = {**PROPERTIES, "_source": {"excludes": ["seller_email"]}}


def fetch_rebuilt_source(index_url: str) -> dict:
    if not wait_until(lambda: send_checked("GET", f"{index_url}/_count").body["_replication"]["generation"] > 1, 90):
        raise RuntimeError("the rebuild did not end within 90 s")
    return send_checked("GET", f"{index_url}/_doc/1").body["_source"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        index_url = f"{cluster.get_url()}/listings"
        send_checked("PUT", index_url, {"mappings": MAPPINGS})
        index_documents(cluster.get_url(), "listings", [(1, {"title": "lamp", "seller_email": "ann@example.com"})])
        body = {"mappings": MAPPINGS if IS_CONTROL else PROPERTIES}
        response = send_request("POST", f"{index_url}/_rebuild", body)
        if response.status != 400 or IS_CONTROL:
            source = fetch_rebuilt_source(index_url)
            return [f"after an unconfirmed rebuild, a get returns {source}"] if "seller_email" in source else []
        send_checked("POST", f"{index_url}/_rebuild", {**body, "confirm_field_changes": ["_source"]})
        return [] if "seller_email" in fetch_rebuilt_source(index_url) else ["the confirmed change has no effect"]


run_reproduction(reproduce)
