"""OP-04: a cut-off region meets `min_watermark` with the history that home has lost in a rollback of all its disks.

The machines also reboot, so no log node can know of the rollback. With --control the disks stay current, and the region
must follow home afterwards without a backfill. With --added-region, the old disks predate that region.
With --two-regions, see rollback_support.py.
"""

import shutil
import sys
import time
from contextlib import ExitStack

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    refresh_region,
    resume_writes,
    run_membership_command,
    run_reseed,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)
from rollback_support import REGION_COUNT, THIRD_REGION_NODES, start_rebooted_nodes


def reproduce() -> list[str]:
    adds_region = "--added-region" in sys.argv
    third_region_nodes = [] if adds_region else THIRD_REGION_NODES
    with Cluster("--regions", 1 if adds_region else REGION_COUNT) as cluster, ExitStack() as stack:
        url = cluster.get_url()
        data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
        create_index(url, "listings")
        kill_nodes(cluster, LOG_NODES + third_region_nodes)
        for node in LOG_NODES:
            shutil.copytree(data_directory / node, snapshot_directory / node)
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(url)
        if adds_region:
            cluster.run_local("add-region", "us-west")
            run_membership_command(cluster, "add-region", "us-west")
            wait_for_green(cluster.get_url("us-west"))
        region_url = cluster.get_url("us-west")
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(region_url)
        cluster.run_local("cut", "us-west")
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
            if not IS_CONTROL:
                shutil.rmtree(data_directory / node)
                shutil.move(snapshot_directory / node, data_directory / node)
        start_nodes(cluster, third_region_nodes)
        start_rebooted_nodes(cluster, stack, LOG_NODES)
        wait_for_leader(url)
        if adds_region:
            wait_for_green(url)
            time.sleep(3)
        if not IS_CONTROL:
            resume_writes(url)
        seq_no = write_bulk(url, "listings", {"new": {"price": 1}})[0]["_seq_no"]
        document_url = f"{region_url}/listings/_doc/new?min_watermark={seq_no}"
        if (status := send_request("GET", document_url).status) != 412:
            return [f"a get with the min_watermark {seq_no} of its write got {status}, expected 412"]
        cluster.run_local("heal")
        if adds_region and not IS_CONTROL:
            run_membership_command(cluster, "add-region", "us-west")
        if not IS_CONTROL and wait_for_mismatch(url, "us-west"):
            resume_writes(url)
            run_reseed(url)
        if not wait_until(lambda: send_request("GET", document_url).status == 200, 30):
            return [f"the write {seq_no} has not reached the region 30 s after the cut"]
        return ["the region passed a gap"] if IS_CONTROL and "skipping seqNo" in cluster.read_log("us-west-1") else []


run_reproduction(reproduce)
