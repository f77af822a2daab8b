"""RB-01: an index whose definition has 3 MB can be created, but not rebuilt, and no field can be added to it.

The control's definition has 1 MB.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import require_status, wait_for_rebuild_state

STOP_WORDS = [f"word{number:023}" for number in range(33_000 if IS_CONTROL else 100_000)]
ANALYSIS = {"analyzer": {"default": {"type": "standard", "stopwords": STOP_WORDS}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        require_status(send_request("PUT", f"{url}/listings", {"settings": {"analysis": ANALYSIS}}), 200)
        for shard_count in (2, 3):
            response = send_request("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": shard_count}})
            if response.status != 202:
                return [f"the rebuild got {response.status}: {response.body}"]
            wait_for_rebuild_state(url, "listings", "active")
        return []


run_reproduction(reproduce)
