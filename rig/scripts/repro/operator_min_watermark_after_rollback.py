"""OP-04: a cut-off region meets `min_watermark` with the history that home has lost in a rollback of all its disks.

The machines also reboot, so no log node can know of the rollback. With --control the disks stay current, and the region
must follow home afterwards without a backfill.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_witness_directory
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    refresh_region,
    run_reseed,
    start_nodes,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
        create_index(url, "listings")
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.copytree(data_directory / node, snapshot_directory / node)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(region_url)
        cluster.run_local("cut", "us-west")
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(get_witness_directory(cluster.directory, node))
            if not IS_CONTROL:
                shutil.rmtree(data_directory / node)
                shutil.move(snapshot_directory / node, data_directory / node)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        seq_no = write_bulk(url, "listings", {"new": {"price": 1}})[0]["_seq_no"]
        document_url = f"{region_url}/listings/_doc/new?min_watermark={seq_no}"
        if (status := send_request("GET", document_url).status) != 412:
            return [f"a get with the min_watermark {seq_no} of its write got {status}, expected 412"]
        cluster.run_local("heal")
        if not IS_CONTROL and wait_for_mismatch(url, "us-west"):
            run_reseed(url)
        if not wait_until(lambda: send_request("GET", document_url).status == 200, 30):
            return [f"the write {seq_no} has not reached the region 30 s after the cut"]
        return ["the region passed a gap"] if IS_CONTROL and "skipping seqNo" in cluster.read_log("us-west-1") else []


run_reproduction(reproduce)
