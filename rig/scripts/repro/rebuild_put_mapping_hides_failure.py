"""RB-19: `PUT _mapping` waits for its whole timeout, and returns 200, although its rebuild has failed.

A stored value does not fit the added field. The control stores one that fits.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import get_rebuild_state, index_documents, require_status


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        require_status(send_request("PUT", f"{url}/listings", {"settings": {"number_of_shards": 1}}), 200)
        index_documents(url, "listings", [("coat-1", {"size": 38 if IS_CONTROL else "XL"})])
        additions = {"properties": {"size": {"type": "long"}}}
        response = send_request("PUT", f"{url}/listings/_mapping?timeout=20s", additions)
        state = get_rebuild_state(url, "listings")
        summary = f"the rebuild is {state}, and PUT _mapping returned {response.status}: {response.body}"
        print(summary)
        if IS_CONTROL:
            return [] if response.body == {"acknowledged": True, "rebuild_generation": 2} else [summary]
        return [] if response.status == 400 and "coat-1" in str(response.body) else [summary]


run_reproduction(reproduce)
