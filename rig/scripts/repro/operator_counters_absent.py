"""OP-22: four documented counters are absent until their first increment, which Prometheus's `increase` then misses.

--control checks another counter.
"""

from clients_support import send_checked
from harness import IS_CONTROL, Cluster, run_reproduction

COUNTER_NAMES = [
    "home_store_corruptions",
    "raft_checkpoint_received_bytes",
    "raft_failures",
    "verify_inconsistent_replicas",
]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        metrics = send_checked("GET", f"{cluster.get_url()}/metrics").body
        names = ["index_replica_failures"] if IS_CONTROL else COUNTER_NAMES
        return [f"a new node lacks {name}_total" for name in names if f"tidemark_{name}_total" not in metrics]


run_reproduction(reproduce)
