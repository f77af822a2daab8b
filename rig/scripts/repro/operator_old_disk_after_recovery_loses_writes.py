"""WR-01, FT-04, FT-19: after the lost-majority procedure, one log node on its earlier disk loses later saved writes.

The procedure keeps the Raft group's id, so the node rejoins although its store holds the abandoned history. It skips
every entry, counts as recovered, and can lead. With --restore, one backup is restored twice instead, which also repeats
the group's id. With --control, the earlier disk is a copy from after the procedure.
"""

import getpass
import hashlib
import os
import re
import shutil
import signal
import sys
import time
import uuid
from collections import Counter
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_health,
    get_replication,
    kill_nodes,
    log_step,
    restore_home,
    restore_node,
    resume_writes,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)


def delete_ack_marker(cluster: Cluster, node: str) -> None:
    """Deletes the acknowledgement marker of node, which a replacement machine lacks."""
    cluster_id = re.search(r'cluster_id: "?([\w.-]+)', (cluster.directory / "cluster.yaml").read_text()).group(1)
    digest = hashlib.md5(f"{getpass.getuser()}\n{cluster_id}\n{node}".encode()).digest()
    shutil.rmtree(f"/dev/shm/tidemark-{uuid.UUID(bytes=digest, version=3)}", ignore_errors=True)


def get_log_directory(cluster: Cluster, node: str) -> Path:
    return cluster.directory / "data" / node / "log"


def replace_directory(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def write_documents(url: str, prefix: str) -> list[str]:
    document_ids = [f"{prefix}-{number}" for number in range(50)]
    write_bulk(url, "listings", {document_id: {"price": 1} for document_id in document_ids})
    return document_ids


def reproduce() -> list[str]:
    # The long election timeout avoids spurious terms on a busy machine.
    with Cluster("--regions", 1, "--set", "raft.election_timeout=2s") as cluster:
        # The survivor is the first leader, so the abandoned history and the new one each elect the next term.
        survivor = wait_for_leader(cluster.get_url())
        old_disk_node, lost_node = (node for node in LOG_NODES if node != survivor)
        url = cluster.get_url(gateway_index=LOG_NODES.index(lost_node) - 1)
        old_disk = cluster.directory / "backup-of-disk"
        create_index(url, "listings")
        write_documents(url, "first")
        if "--restore" in sys.argv:
            backup_directory = create_backup(cluster)
            restore_home(cluster, backup_directory, "--skip-exports")
        else:
            kill_nodes(cluster, [survivor])
        write_documents(url, "abandoned")
        time.sleep(1)
        cluster.run_local("stop", old_disk_node)
        replace_directory(get_log_directory(cluster, old_disk_node), old_disk)
        kill_nodes(cluster, [lost_node, survivor] if "--restore" in sys.argv else [lost_node])
        if "--restore" in sys.argv:
            run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), LOG_NODES)
        else:
            for node in (old_disk_node, lost_node):
                replace_directory(get_log_directory(cluster, survivor), get_log_directory(cluster, node))
                delete_ack_marker(cluster, node)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        if wait_for_mismatch(url, "us-east", 20):
            resume_writes(url)
            run_reseed(url)
        wait_for_green(url)
        time.sleep(10)

        cluster.run_local("stop", old_disk_node)
        if IS_CONTROL:
            replace_directory(get_log_directory(cluster, old_disk_node), old_disk)
        replace_directory(old_disk, get_log_directory(cluster, old_disk_node))
        cluster.run_local("start", old_disk_node)
        is_green = wait_until(lambda: get_health(url).get("status") == "green", 40)
        log_step(f"with the earlier disk of {old_disk_node}, health is {get_health(url).get('status')}")
        if not wait_until(lambda: get_replication(url)["leader"], 10):
            return [f"home has no leader 50 s after {old_disk_node} has started on its earlier disk"]
        saved_ids = write_documents(url, "saved")

        # A node that stays out never leads. Otherwise, each pause of the leader gives it an election.
        for _ in range(12 if is_green else 0):
            if (leader := wait_for_leader(url)) == old_disk_node:
                break
            os.kill(cluster.get_pid(leader), signal.SIGSTOP)
            try:
                time.sleep(4)
            finally:
                os.kill(cluster.get_pid(leader), signal.SIGCONT)
            time.sleep(2)
        skipped_count = cluster.read_log(old_disk_node).count("skipping a Raft entry")
        log_step(f"{old_disk_node} has skipped {skipped_count} entries; {get_replication(url)}")
        statuses = [
            send_request("POST", f"{url}/listings/_update/{document_id}", {"doc": {"price": 2}}).status
            for document_id in saved_ids
        ]
        if set(statuses) != {200}:
            return [f"updates of {len(saved_ids)} saved documents get the statuses {dict(Counter(statuses))}"]
    return []


run_reproduction(reproduce)
