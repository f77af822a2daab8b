"""A transient read error at start makes a log node delete its intact, synced Raft segment.

Promises WR-01, FT-17 and FT-01. Needs gcc. Writes are saved, and all log nodes are killed and started. During the start,
reads of each node's open segment fail with EIO, as on shared network storage. The fault changes no byte on disk.
Expected: every saved write survives once reads work again.
With --one-node, reads fail on one follower only, the other follower has missed the writes, and the leader returns with
an empty disk. With --after-scan, the errors begin after the node has verified its log, and before Ratis loads it.
With --control, no read fails.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from library_support import (
    INDEX,
    LOG_NODES,
    create_index,
    describe_response,
    find_log_lines,
    get_health,
    is_saved,
    log_step,
    require_condition,
    run_command,
    send_bulk,
    start_nodes,
    wait_for_green,
    wait_for_saved_write,
)
from raftsync_support import DiskFaults, enable_disk_faults

DOCUMENT_COUNT = 200
MAX_FAULT_SECONDS = 25
IS_ONE_NODE = "--one-node" in sys.argv
IS_AFTER_SCAN = "--after-scan" in sys.argv


def fail_reads_after_scan(faults: DiskFaults, segments: list[Path], start_time: float) -> None:
    """A node rewrites raft-meta.conf between its own verification of the segments and Ratis's start."""
    pending_segments = set(segments)
    while pending_segments:
        require_condition(time.time() < start_time + 60, "every node verifies its log within 60 s")
        for segment in [
            path for path in pending_segments if path.with_name("raft-meta.conf").stat().st_mtime > start_time
        ]:
            faults.fail_reads(segment)
            pending_segments.remove(segment)
        time.sleep(0.005)


def reproduce() -> list[str]:
    # The small memtable makes the store flush early, as that of any cluster does after some time.
    with (
        enable_disk_faults() as faults,
        Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        create_index(cluster.get_url())
        for offset in range(0, 8000, 1000):
            send_bulk(cluster.get_url(), (f"old-{index}" for index in range(offset, offset + 1000)))
        has_flushed = wait_until(
            lambda: all(any(cluster.directory.glob(f"data/{node}/log/store/*/*.sst")) for node in LOG_NODES), 30
        )
        require_condition(has_flushed, "every store has a table file")
        time.sleep(2)
        leader = require_condition(wait_until(cluster.get_leader, 30), "a leader is elected")
        lagging_follower, follower = (node for node in LOG_NODES if node != leader)
        url = cluster.get_url(gateway_index=1)  # This gateway is on the last node, which is never lagging_follower.
        if IS_ONE_NODE:
            cluster.run_local("kill", lagging_follower)
        seq_nos = send_bulk(url, range(DOCUMENT_COUNT), padding_bytes=10)
        require_condition(len(seq_nos) == DOCUMENT_COUNT, f"{DOCUMENT_COUNT} writes are saved")
        log_step(f"saved {len(seq_nos)} writes, up to _seq_no {max(seq_nos.values())}")
        list(executor.map(lambda node: cluster.run_local("kill", node, check=False), LOG_NODES))
        if IS_ONE_NODE:
            run_command("rm", "-r", cluster.directory / "data" / leader)

        nodes = [follower] if IS_ONE_NODE else LOG_NODES
        segments = [path for node in nodes for path in cluster.directory.glob(f"data/{node}/log/**/log_inprogress_*")]
        require_condition(len(segments) == len(nodes), f"each of {nodes} has one open segment")
        resume_counts = {node: len(find_log_lines(cluster, node, "resumes with")) for node in nodes}
        if not IS_CONTROL and not IS_AFTER_SCAN:
            for segment in segments:
                faults.fail_reads(segment)
        restart = executor.submit(start_nodes, cluster, LOG_NODES)
        if not IS_CONTROL and IS_AFTER_SCAN:
            fail_reads_after_scan(faults, segments, time.time())
        wait_until(
            lambda: all(len(find_log_lines(cluster, node, "resumes with")) > resume_counts[node] for node in nodes),
            MAX_FAULT_SECONDS,
        )
        faults.clear_rules()
        restart.result()
        for node in nodes:
            log_step(f"{node} logged: {[line[-130:] for line in find_log_lines(cluster, node, 'log_inprogress')[:2]]}")

        response = wait_for_saved_write(url, 40)
        if not is_saved(response):
            return [f"no write was saved after the read errors ended: {describe_response(response)}"]
        log_step(f"the next write has _seq_no {response.body['_seq_no']}")
        lost_ids = [
            document_id
            for document_id in seq_nos
            if send_request("POST", f"{url}/{INDEX}/_update/{document_id}", {"doc": {"price": 2}}).status == 404
        ]
        wait_for_green(url, 8)
        health = get_health(url)
        log_step(f"health is {health['status']}: {health['problems']}")
        return [f"home has lost {len(lost_ids)} of {len(seq_nos)} saved writes"] if lost_ids else []


run_reproduction(reproduce)
