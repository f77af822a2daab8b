"""OP-11, FT-04: a log node that dies while it copies the log blocks every later change of the Raft members.

`cluster remove` of the dead node never ends, and a log node that then starts with an empty disk never rejoins.
With --control, the added node dies after it has joined.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from operator_support import (
    create_index,
    get_nodes,
    kill_nodes,
    log_step,
    run_membership_command,
    wait_for_leader,
    write_bulk,
)

NEW_NODE = "us-east-4"


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster, ThreadPoolExecutor(1) as executor:
        url = cluster.get_url()
        create_index(url, "listings")
        for batch in range(20):
            write_bulk(url, "listings", {f"listing-{batch}-{number}": {"price": number} for number in range(500)})
        cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log")
        leader = wait_for_leader(url)

        def is_available(node: str) -> bool:
            return bool(get_nodes(url).get(node, {}).get("available"))

        addition = executor.submit(run_membership_command, cluster, "add", NEW_NODE)
        if not wait_until(lambda: "changing the members" in cluster.read_log(leader), 90, 0.005):
            raise RuntimeError(f"leader {leader} did not start to admit {NEW_NODE} within 90 s")
        if IS_CONTROL and not wait_until(lambda: is_available(NEW_NODE), 60):
            raise RuntimeError(f"{NEW_NODE} did not recover within 60 s")
        kill_nodes(cluster, [NEW_NODE])
        addition.result()

        if run_membership_command(cluster, "remove", NEW_NODE, "--timeout", "30s", check=False).returncode != 0:
            violations.append(f"the dead node is not removed after 30 s: {get_nodes(url)[NEW_NODE]['drain_blocker']}")
        follower = "us-east-3" if wait_for_leader(url) == "us-east-1" else "us-east-1"
        kill_nodes(cluster, [follower])
        cluster.run_local("start", follower, "--wipe")
        if not wait_until(lambda: is_available(follower), 45):
            violations.append(f"{follower} has not rejoined 45 s after its start with an empty disk")
        log_step(f"the leader was {leader}, and is {wait_for_leader(url)}")
    return violations


run_reproduction(reproduce)
