"""FT-04, OP-11: a log node whose Raft port receives 40 kB/s never catches up, because its connections are reset every 5 s.

With --joining, that node has just been added and has a long log to copy. Its admission then keeps an emptied member from
rejoining, and itself from being removed. With --control, the port is not limited. Needs root and tc.
"""

import re
import subprocess
import sys

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from homelog_support import create_index, load_documents
from operator_support import get_nodes, kill_nodes, log_step, run_membership_command, wait_for_leader
from partition_support import enter_network_namespace

NEW_NODE = "us-east-4"


def limit_raft_port(cluster: Cluster, node: str, rate: str) -> None:
    port = re.search(rf"{node}\b.*?raft_port: (\d+)", (cluster.directory / "cluster.yaml").read_text(), re.S).group(1)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {'1gbps' if IS_CONTROL else rate} quantum 1500",
        "qdisc add dev lo parent 1:1 bfifo limit 20000",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def wait_until_available(url: str, node: str, timeout: float) -> list[str]:
    is_available = wait_until(lambda: get_nodes(url).get(node, {}).get("available"), timeout, 1)
    log_step(f"{node} is available: {is_available}")
    return [] if is_available else [f"{node} has not recovered after {timeout} s"]


def check_catch_up(cluster: Cluster, url: str, follower: str) -> list[str]:
    kill_nodes(cluster, [follower])
    load_documents(url, "listing", 3, 500_000)
    limit_raft_port(cluster, follower, "40kbps")
    recovery_count = cluster.read_log(follower).count("has recovered at")
    cluster.run_local("start", follower)
    log_step(f"started {follower}")
    has_recovered = wait_until(lambda: cluster.read_log(follower).count("has recovered at") > recovery_count, 150, 1)
    log_step(f"{follower} has recovered: {has_recovered}")
    return [] if has_recovered else [f"{follower} has not copied 1.2 MB after 150 s"]


def check_admission(cluster: Cluster, url: str, follower: str) -> list[str]:
    load_documents(url, "listing", 1_500, 20_000)
    cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log")
    limit_raft_port(cluster, NEW_NODE, "80kbps")
    leader = wait_for_leader(url)
    run_membership_command(cluster, "add", NEW_NODE, url=url)
    if not wait_until(lambda: "changing the members" in cluster.read_log(leader), 90):
        raise RuntimeError(f"leader {leader} did not start to admit {NEW_NODE} within 90 s")
    kill_nodes(cluster, [follower])
    cluster.run_local("start", follower, "--wipe")
    violations = wait_until_available(url, follower, 60)
    if run_membership_command(cluster, "remove", NEW_NODE, "--timeout", "40s", url=url, check=False).returncode != 0:
        violations.append(f"{NEW_NODE} is not removed after 40 s")
    return violations


def reproduce() -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url)
        follower = "us-east-3" if wait_for_leader(url) == "us-east-1" else "us-east-1"
        return (check_admission if "--joining" in sys.argv else check_catch_up)(cluster, url, follower)


enter_network_namespace()
run_reproduction(reproduce)
