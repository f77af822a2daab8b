"""Writes get 503 at once when the leader's store cannot flush, although the next leader takes over within their timeout.

Promises WR-05 and FT-07. Needs root, to mount tmpfs. The leader's log disk has 2 MB free: enough for the Raft log, but
not for a flush of the document store (store.memory=32mb only makes that flush come sooner). Writers use a gateway on
another node, with the default timeout of 30 s. Expected: the leader counts as dead, and every write is saved by the next.

With --control the disk has 64 kB free and store.memory has its default, so the Raft log fails instead of the store.
"""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import (
    INDEX,
    create_index,
    describe_response,
    is_saved,
    print_step,
    require_condition,
    wait_for_green,
    wait_for_leader,
)
from logfaults_support import FAILURE_MESSAGE, get_log_directory, start_tmpfs_cluster

WRITER_COUNT = 16
MAX_WRITES_PER_WRITER = 5000
FREE_BYTES = 64 << 10 if IS_CONTROL else 2 << 20
MAX_ROUND_COUNT = 4


def run_writer(url: str, id_prefix: str, stop_event: threading.Event) -> list[tuple[bool, float, str]]:
    """Returns, for each write, whether it was saved, its latency in seconds, and a description of its response."""
    results = []
    while len(results) < MAX_WRITES_PER_WRITER and not stop_event.wait(0.01):
        # A long id takes space in the store, which does not compress keys, but little in the compressed Raft log.
        document_id = f"{id_prefix}-{len(results)}".ljust(500, "x")
        start_time = time.monotonic()
        response = send_request("PUT", f"{url}/{INDEX}/_doc/{document_id}", {"price": 1}, timeout=40)
        results.append((is_saved(response), time.monotonic() - start_time, describe_response(response)))
    return results


def run_round(cluster: Cluster, round_number: int) -> list[str]:
    wait_for_green(cluster)
    leader = wait_for_leader(cluster)
    # The gateways are on us-east-2 and us-east-3.
    url = cluster.get_url(gateway_index=int(leader != "us-east-3"))
    failure_count = cluster.read_log(leader).count(FAILURE_MESSAGE)
    filler_path = get_log_directory(cluster, leader) / "filler"
    with open(filler_path, "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(filler_path).free - FREE_BYTES)
    stop_event = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer, url, f"{round_number}-{n}", stop_event) for n in range(WRITER_COUNT)]
        has_failed = wait_until(lambda: cluster.read_log(leader).count(FAILURE_MESSAGE) > failure_count, 40)
        time.sleep(2)
        stop_event.set()
    filler_path.unlink()
    require_condition(has_failed, f"the log of leader={leader} did not fail within 40 s")
    print_step(
        cluster.read_log(leader)
        .split(FAILURE_MESSAGE)[failure_count + 1]
        .partition(" /")[0]
        .splitlines()[0]
        .strip(": ")[:80]
    )
    results = [result for writer in writers for result in writer.result()]
    failures = [(latency, description) for saved, latency, description in results if not saved]
    print_step(
        f"{len(failures)} of {len(results)} writes failed; the slowest write took {max(r[1] for r in results):.1f} s"
    )
    return [f"{len(failures)} writes failed, one after {failures[0][0]:.3f} s: {failures[0][1]}"] if failures else []


def reproduce() -> list[str]:
    with start_tmpfs_cluster(128, *([] if IS_CONTROL else ["--set", "store.memory=32mb"])) as cluster:
        create_index(cluster.get_url())
        return [violation for round_number in range(MAX_ROUND_COUNT) for violation in run_round(cluster, round_number)]


run_reproduction(reproduce)
