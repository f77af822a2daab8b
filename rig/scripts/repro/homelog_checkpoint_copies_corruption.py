"""One corrupt byte in the leader's store reaches a second log node through a checkpoint, and writes stop permanently.

Promises FT-05, FT-19 and FT-01. A follower is down for longer than the Raft retention. One byte of a table file of the
leader's store changes. The follower returns, copies the leader's checkpoint without verifying it, and is green. Then
`_verify` reads the stores. Expected: the corrupt store is restored from a peer, and writes continue.
With --control, no byte changes. With --no-outage, the byte changes but the follower stays up. With --restart, all three
nodes are restarted in place of `_verify`.
"""

import sys
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import (
    INDEX,
    count_recoveries,
    create_index,
    describe_response,
    get_data_directory,
    is_running,
    is_saved,
    list_gateway_urls,
    list_log_nodes,
    load_documents,
    print_step,
    require_condition,
    start_and_await_recovery,
    wait_for_leader,
    wait_for_saved_write,
)

MARKER = b'"name": "first-100"'
WRITE_TIMEOUT_SECONDS = 45
HAS_OUTAGE = "--no-outage" not in sys.argv


def find_table_file(cluster: Cluster, node: str) -> Path | None:
    """Returns the table file of the node's store that contains MARKER, or None before the store's flush."""
    table_files = sorted(get_data_directory(cluster, node).glob("log/store/*/*.sst"), reverse=True)
    return next((path for path in table_files if MARKER in path.read_bytes()), None)


def flip_bit(path: Path) -> None:
    offset = path.read_bytes().index(MARKER) + 100
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def reproduce() -> list[str]:
    # The small retention stands for a long outage. The long election timeout keeps one leader on a busy machine.
    settings = ["--set", "raft.retention_bytes=512kb", "--set", "raft.election_timeout=2s"]
    with Cluster("--regions", 1, *settings) as cluster:
        nodes = list_log_nodes(cluster)
        urls = list_gateway_urls(cluster)
        create_index(urls[0])
        # `_verify` tries the log nodes in order, so it reads both affected stores if they are the first two.
        if wait_for_leader(cluster) == nodes[2]:
            cluster.run_local("stop", nodes[2])
            start_and_await_recovery(cluster, nodes[2])
        leader = wait_for_leader(cluster)
        follower = next(node for node in nodes if node != leader)
        url = urls[1]  # The follower is the first or the second node, and this gateway is on the third.
        if HAS_OUTAGE:
            cluster.run_local("kill", follower)
        load_documents(url, "first", 2000)
        time.sleep(4)  # The store is flushed, and the Raft log is purged.
        if HAS_OUTAGE:
            time.sleep(30)  # The leader retains the log for a follower that has answered within 30 s.
        leader = wait_for_leader(cluster)
        table_file = wait_until(lambda: find_table_file(cluster, leader), 30)
        require_condition(table_file, f"leader={leader} has not flushed its store")
        if not IS_CONTROL:
            flip_bit(table_file)
            print_step(f"flipped one bit in {table_file.name} of leader {leader}")
        if HAS_OUTAGE:
            recovery_count = count_recoveries(cluster, follower)
            cluster.run_local("start", follower)
            has_recovered = wait_until(lambda: count_recoveries(cluster, follower) > recovery_count, 60)
            require_condition("copying a checkpoint" in cluster.read_log(follower), f"{follower} copied no checkpoint")
            print_step(f"follower {follower} has copied a checkpoint; has_recovered={has_recovered}")
        if "--restart" in sys.argv:
            for command in ("kill", "start"):
                for node in nodes:
                    cluster.run_local(command, node)
        else:
            verification = send_request("POST", f"{url}/{INDEX}/_verify?timeout=5s", timeout=20)
            print_step(f"_verify: {describe_response(verification)}")
        time.sleep(3)
        response = wait_for_saved_write(urls, WRITE_TIMEOUT_SECONDS)
        corrupt_nodes = [node for node in nodes if "corrupt document store" in cluster.read_log(node)]
        print_step(f"nodes that report a corrupt store: {corrupt_nodes}")
        if is_saved(response):
            return []
        running_nodes = [node for node in nodes if is_running(cluster, node)]
        return [
            f"one bit changed on {leader} only, but {corrupt_nodes} report a corrupt store; no write was saved for "
            f"{WRITE_TIMEOUT_SECONDS} s with {running_nodes} running: {describe_response(response)}"
        ]


run_reproduction(reproduce)
