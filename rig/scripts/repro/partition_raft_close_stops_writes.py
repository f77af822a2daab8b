"""FT-07: one failed file access of the leader stops writes for about 8 s if a follower's Raft port has just been cut.

The leader's term file is inaccessible until it notices, so it reopens its log. The other follower needs it for a majority.
Expected: a write is saved within 5 s. With --control, the first follower is killed instead.
"""

import time

from harness import IS_CONTROL, run_reproduction, wait_until
from history_support import create_index, require_condition, require_status
from partition_support import ALL_ROLES, RAFT_PORT, PartitionedCluster, create_nodes, enter_network_namespace

MAX_OUTAGE_SECONDS = 5


def reproduce() -> list[str]:
    with PartitionedCluster(create_nodes("east", ALL_ROLES)) as cluster:
        leader = cluster.wait_for_leader()
        cut_follower, follower = (node for node in cluster.list_nodes("log") if node != leader)
        create_index(cluster.get_url(follower), "listings")
        require_status(cluster.send_write(follower), 201)
        if IS_CONTROL:
            cluster.kill_node(cut_follower)
        else:
            cluster.cut_links([cut_follower], [leader, follower], port=RAFT_PORT)
        (term_file,) = (cluster.directory / "data" / leader).rglob("raft-meta")
        moved_file = term_file.rename(cluster.directory / term_file.name)
        require_condition(lambda: "is reopened" in cluster.read_log(leader), 10, "the leader's reopening")
        start = time.monotonic()
        moved_file.rename(term_file)
        wait_until(lambda: cluster.send_write(follower, 1).status == 201, 60)
        outage_seconds = time.monotonic() - start
        summary = f"no write was saved for {outage_seconds:.1f} s"
        print(summary)
        return [summary] if outage_seconds > MAX_OUTAGE_SECONDS else []


enter_network_namespace()
run_reproduction(reproduce)
