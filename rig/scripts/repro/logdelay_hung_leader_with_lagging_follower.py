"""FT-07, FT-20: a leader whose disk hangs keeps leading if one healthy follower is behind its cache of the log.

A follower is stopped for 60 MB of writes. The leader's disk then hangs, and the follower starts again. Expected: the
two healthy nodes elect a leader. With --control, the follower misses only a few writes. --kill kills the leader instead.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction
from homelog_support import create_index, describe_response, is_saved, load_documents, wait_for_saved_write
from logdelay_support import HANGING, NODES, RUNNING, enable_disk_delays


def reproduce() -> list[str]:
    with enable_disk_delays() as disks, Cluster("--regions", 1) as cluster:
        leader = cluster.get_leader()
        gateway = NODES[2] if leader == NODES[1] else NODES[1]
        follower = next(node for node in NODES if node not in (leader, gateway))
        url = cluster.get_url(gateway_index=NODES.index(gateway) - 1)
        create_index(url)
        cluster.run_local("stop", follower)
        load_documents(url, "listing", 10 if IS_CONTROL else 6000, 10_000)
        if "--kill" in sys.argv:
            cluster.run_local("kill", leader)
        disks.set_state(leader, HANGING)
        try:
            cluster.run_local("start", follower)
            response = wait_for_saved_write([url], 35)
        finally:
            print([line for line in cluster.read_log(leader).splitlines() if "stops leading" in line])
            print([line for line in cluster.read_log(follower).splitlines() if "resumes with" in line][-1])
            disks.set_state(leader, RUNNING)
        return [] if is_saved(response) else [f"no write is saved after 35 s: {describe_response(response)}"]


run_reproduction(reproduce)
