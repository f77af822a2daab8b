"""WR-01, FT-04: after all log disks were rolled back with a reboot, one newer disk stops home or loses writes.

No node can know of the rollback, so both histories count the same Raft terms, and the abandoned one has reached a later
term. Expected: the node with that disk stays out. With --control, it keeps its current disk.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from library_support import delete_ack_marker
from operator_support import LOG_NODES, create_index, kill_nodes, log_step, start_nodes, wait_for_leader, write_bulk


def replace_directory(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--set", "raft.election_timeout=2s") as cluster:
        url, data_directory = cluster.get_url(), cluster.directory / "data"
        log_directory = data_directory / LOG_NODES[0] / "log"

        def write_in_new_term(document_id: str) -> None:
            start_nodes(cluster, LOG_NODES)
            wait_for_leader(url)
            write_bulk(url, "listings", {document_id: {"price": 1}})
            log_step(f"saved {document_id}")
            kill_nodes(cluster, LOG_NODES)

        create_index(url, "listings")
        kill_nodes(cluster, LOG_NODES)
        replace_directory(data_directory, cluster.directory / "snapshot")
        write_in_new_term("abandoned-1")
        write_in_new_term("abandoned-2")
        replace_directory(log_directory, cluster.directory / "newer-disk")
        replace_directory(cluster.directory / "snapshot", data_directory)
        for node in LOG_NODES:
            delete_ack_marker(cluster, node)
        write_in_new_term("saved")

        if not IS_CONTROL:
            replace_directory(cluster.directory / "newer-disk", log_directory)
        start_nodes(cluster, LOG_NODES)
        update_url = f"{url}/listings/_update/saved?timeout=2s"
        wait_until(lambda: send_request("POST", update_url, {"doc": {"price": 2}}).status in (200, 404), 40)
        response = send_request("POST", update_url, {"doc": {"price": 2}})
        return [] if response.status == 200 else [f"an update of the saved document gets {response.body}"]


run_reproduction(reproduce)
