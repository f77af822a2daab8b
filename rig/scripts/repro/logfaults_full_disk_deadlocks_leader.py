"""A leader whose disk is full for a moment deadlocks in Ratis, and exits 60 s later. Its pending writes can time out.

Promises FT-07 and WR-05. Needs root, to mount tmpfs. After a failed append, Ratis closes its log with the write lock held
and joins its cache eviction thread, which a segment roll has just woken and which waits for that lock. This is a race, so
the script repeats the fault and raises its probability: raft.retention_bytes=16kb makes segment rolls frequent, and for
about 0.5 s around each fault the eviction thread is short of CPU, and a paused follower keeps the segment cache full.

Each round fills the leader's log disk until the node reports the error, and then frees it. Expected: no write fails, and
the node recovers without a restart. With --control, a follower's disk is filled instead.
"""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Iterator

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import (
    INDEX,
    count_recoveries,
    create_index,
    describe_response,
    is_running,
    is_saved,
    print_step,
    require_condition,
    wait_for_green,
    wait_for_leader,
)
from logfaults_support import FAILURE_MESSAGE, NODES, get_log_directory, start_tmpfs_cluster

WRITER_COUNT = 24
MAX_WRITES_PER_WRITER = 300
MAX_ROUND_COUNT = 40
MAX_DURATION_SECONDS = 50 if IS_CONTROL else 120
RECOVERY_TIMEOUT_SECONDS = 65
EVICTION_THREAD_PATTERN = re.compile(r'cacheEviction-AwaitToRun".* nid=(\d+) ')


def run_writer(url: str, document_id: str, stop_event: threading.Event) -> list[str]:
    """Overwrites document_id until stop_event is set, and returns a description of each failed write."""
    failures = []
    for _ in range(MAX_WRITES_PER_WRITER):
        response = send_request(
            "PUT", f"{url}/{INDEX}/_doc/{document_id}", {"payload": os.urandom(5000).hex()}, timeout=40
        )
        if not is_saved(response):
            failures.append(describe_response(response))
        if stop_event.wait(0.01):
            break
    return failures


def fill_disk_until_failure(cluster: Cluster, node: str) -> None:
    failure_count = cluster.read_log(node).count(FAILURE_MESSAGE)
    filler_path = get_log_directory(cluster, node) / "filler"
    with open(filler_path, "wb") as filler:

        def allocate_and_check_failure() -> bool:
            with suppress(OSError):
                os.posix_fallocate(
                    filler.fileno(), filler_path.stat().st_size, shutil.disk_usage(filler_path).free * 9 // 10
                )
                os.posix_fallocate(filler.fileno(), filler_path.stat().st_size, shutil.disk_usage(filler_path).free)
            return cluster.read_log(node).count(FAILURE_MESSAGE) > failure_count

        has_failed = wait_until(allocate_and_check_failure, 20, interval=0.01)
    filler_path.unlink()
    require_condition(has_failed, f"the log of node={node} did not fail within 20 s")


@contextmanager
def delay_eviction_thread(cluster: Cluster, node: str) -> Iterator[None]:
    """Runs the cache eviction thread of node at idle priority on a busy CPU. Its id comes from a SIGQUIT thread dump."""
    log_offset = len(cluster.read_log(node))
    os.kill(cluster.get_pid(node), signal.SIGQUIT)
    match = wait_until(lambda: EVICTION_THREAD_PATTERN.search(cluster.read_log(node), log_offset), 3, interval=0.05)
    busy_cpus = {max(os.sched_getaffinity(0))}
    busy_processes = [subprocess.Popen(["sh", "-c", "ulimit -t 20; while :; do :; done"]) for _ in range(3)]
    try:
        for process in busy_processes:
            os.sched_setaffinity(process.pid, busy_cpus)
        if match:
            os.sched_setscheduler(int(match[1]), os.SCHED_IDLE, os.sched_param(0))
            os.sched_setaffinity(int(match[1]), busy_cpus)
        yield
    finally:
        for process in busy_processes:
            process.kill()
            process.wait()


def run_round(cluster: Cluster, round_number: int) -> list[str]:
    leader = wait_for_leader(cluster)
    node = next(name for name in NODES if name != leader) if IS_CONTROL else leader
    lagging_node = next(name for name in NODES if name not in (leader, node))
    lagging_pid = cluster.get_pid(lagging_node)
    # The gateways are on us-east-2 and us-east-3.
    url = cluster.get_url(gateway_index=int(lagging_node == "us-east-2" or "us-east-3" not in (node, lagging_node)))
    recovery_count = count_recoveries(cluster, node)
    stop_event = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer, url, f"writer-{number}", stop_event) for number in range(WRITER_COUNT)]
        try:
            os.kill(lagging_pid, signal.SIGSTOP)
            time.sleep(0.3)
            with delay_eviction_thread(cluster, node):
                fill_disk_until_failure(cluster, node)
        finally:
            os.kill(lagging_pid, signal.SIGCONT)
            stop_event.set()

        def has_recovered() -> bool:
            return count_recoveries(cluster, node) > recovery_count

        wait_until(lambda: has_recovered() or not is_running(cluster, node), RECOVERY_TIMEOUT_SECONDS)
    failures = [failure for writer in writers for failure in writer.result()]
    print_step(
        f"round {round_number}: node={node}, recovered={has_recovered()}, failed writes={len(failures)} {failures[:1]}"
    )
    if has_recovered():
        return []
    state = "has not recovered" if is_running(cluster, node) else "has exited"
    return [
        f"round {round_number}: node={node} {state} a minute after its disk was freed; {len(failures)} writes failed"
    ]


def reproduce() -> list[str]:
    with start_tmpfs_cluster(
        96, "--set", "raft.retention_bytes=16kb", "--set", "channel.retention_bytes=16mb"
    ) as cluster:
        create_index(cluster.get_url())
        wait_for_green(cluster)
        deadline = time.monotonic() + MAX_DURATION_SECONDS
        for round_number in range(MAX_ROUND_COUNT):
            if (violations := run_round(cluster, round_number)) or time.monotonic() >= deadline:
                break
        return violations


run_reproduction(reproduce)
