"""WR-13, SE-02: a document or an update from a file with a byte-order mark gets 400. OpenSearch saves it.

--control omits the mark.
"""

from clients_support import create_index, fetch_sources, refresh_index
from harness import IS_CONTROL, Cluster, run_reproduction, send_request

MARK = "" if IS_CONTROL else "\ufeff"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"price": {"type": "long"}})
        send_request("PUT", f"{url}/listings/_doc/1", MARK + '{"price": 5}\r\n')
        send_request("POST", f"{url}/listings/_update/2", MARK + '{"doc": {"price": 5}, "doc_as_upsert": true}')
        send_request("POST", f"{url}/listings/_bulk", '{"index": {"_id": "3"}}\n' + MARK + '{"price": 5}\n')
        refresh_index(url, "listings")
        sources = fetch_sources(url, "listings")
        return [
            f"document {key} has the source {sources.get(key)}" for key in "123" if sources.get(key) != {"price": 5}
        ]


run_reproduction(reproduce)
