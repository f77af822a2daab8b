"""Two of three log nodes, with working disks and every saved write, elect no leader. Needs root, to mount tmpfs.

Promises FT-07, FT-17 and FT-20. The followers' disks fill up first, so the leader keeps entries that were never
committed. Each follower reopens its log, and takes the last of those entries as its vote floor. Neither can then vote for
itself or for the other. Expected: writes resume once the followers have space, because they are a majority.

Default: the leader's disk fills up too, and stays full.
--kill: the leader's disk never fills up; the leader is killed before the followers get their space back.
--restart: the script also kills all nodes and starts the two followers, whose acknowledgement markers keep the floor.
--control: the leader fails (full disk, or kill) before the followers do, so it has no entries that they lack.
"""

import errno
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import (
    INDEX,
    create_index,
    describe_response,
    is_running,
    is_saved,
    list_gateway_urls,
    load_documents,
    print_step,
    require_condition,
    wait_for_green,
    wait_for_leader,
    wait_for_saved_write,
)
from logfaults_support import NODES, get_log_directory, start_tmpfs_cluster

KILLS_LEADER = "--kill" in sys.argv
RESTARTS_FOLLOWERS = "--restart" in sys.argv
RECOVERY_TIMEOUT_SECONDS = 40
RESUME_MESSAGE = "resumes with"


@contextmanager
def fill_disk(directory: Path) -> Iterator[None]:
    """Appends to a file in directory whenever its file system has a free block, and deletes the file at the end."""
    full_event, stop_event = threading.Event(), threading.Event()

    def append_blocks() -> None:
        with open(directory / "filler", "ab", buffering=0) as filler:
            while not stop_event.is_set():
                try:
                    filler.write(bytes(1 << 16))
                except OSError as error:
                    require_condition(error.errno == errno.ENOSPC, f"cannot fill directory={directory}: {error}")
                    full_event.set()
                    time.sleep(0.01)

    thread = threading.Thread(target=append_blocks, daemon=True)
    thread.start()
    try:
        require_condition(full_event.wait(30), f"directory={directory} is not full after 30 s")
        yield
    finally:
        stop_event.set()
        thread.join()
        (directory / "filler").unlink()


def send_writes(urls: list[str]) -> None:
    """Sends 64 kB documents for 1 s, more than the 256 kB that a Raft segment preallocates, and ignores the results."""
    with ThreadPoolExecutor(40) as executor:
        for number in range(20):
            for url in urls:
                document = {"payload": os.urandom(32_000).hex()}
                executor.submit(send_request, "PUT", f"{url}/{INDEX}/_doc/late-{number}?timeout=2s", document)
            time.sleep(0.05)


def list_resume_lines(cluster: Cluster, node: str) -> list[str]:
    return [line for line in cluster.read_log(node).splitlines() if RESUME_MESSAGE in line]


def check_writes(urls: list[str], situation: str) -> list[str]:
    response = wait_for_saved_write(urls, RECOVERY_TIMEOUT_SECONDS)
    print_step(f"{situation}: {describe_response(response)}")
    return [] if is_saved(response) else [f"{situation}: no write was saved within {RECOVERY_TIMEOUT_SECONDS} s"]


def reproduce() -> list[str]:
    with start_tmpfs_cluster(64) as cluster, ExitStack() as stack:
        urls = list_gateway_urls(cluster)
        create_index(urls[0])
        load_documents(urls[0], "saved", 100)
        wait_for_green(cluster)
        leader = wait_for_leader(cluster)
        followers = [node for node in NODES if node != leader]
        # The gateways are on the second and third node.
        follower_urls = [url for node, url in zip(NODES[1:], urls) if node != leader]
        print_step(f"leader={leader}")

        def fail_leader() -> None:
            if KILLS_LEADER:
                cluster.run_local("kill", leader)
            else:
                stack.enter_context(fill_disk(get_log_directory(cluster, leader)))

        def count_resumes() -> int:
            return sum(len(list_resume_lines(cluster, node)) for node in followers)

        if IS_CONTROL:
            fail_leader()
            send_writes(follower_urls)
            load_documents(follower_urls[0], "control", 100)
        resume_count = count_resumes()
        with ExitStack() as full_disks:
            for node in followers:
                full_disks.enter_context(fill_disk(get_log_directory(cluster, node)))
            send_writes(urls)
            if not IS_CONTROL:
                wait_until(lambda: not KILLS_LEADER or count_resumes() > resume_count, 10, interval=0.05)
                fail_leader()
            time.sleep(3)

        violations = check_writes(follower_urls, f"nodes {followers} have free space again")
        for node in followers:
            print_step(list_resume_lines(cluster, node)[-1].partition("MemberSupervisor: ")[2])
        if RESTARTS_FOLLOWERS:
            for node in NODES:
                if is_running(cluster, node):
                    cluster.run_local("kill", node)
            for node in followers:
                cluster.run_local("start", node)
            violations += check_writes(follower_urls, f"nodes {followers} have restarted with their markers")
        return violations


run_reproduction(reproduce)
