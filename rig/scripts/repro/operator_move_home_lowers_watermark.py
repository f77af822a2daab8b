"""BR-05, OP-07, OP-08: after a restore with --replace-topology, `_seq_no` and the watermark fall from 1.8e15 to 1e12.

After the backup, the log nodes restart while a region is cut off, so `_seq_no` continues at the wall clock. The new cluster
continues 10^12 above the backup, and answers 412 to the `min_watermark` of a write that it has loaded.
With --control the log nodes do not restart.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    restore_node,
    run_export,
    run_load,
    run_parallel,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)


def read_watermark(url: str) -> int:
    refresh_region(url)
    return require_success("GET", f"{url}/listings/_doc/sold").body["_replication"]["watermark"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as old_cluster:
        home_url, region_url = old_cluster.get_url(), old_cluster.get_url("us-west")
        create_index(home_url, "listings")
        write_bulk(home_url, "listings", {"sold": {"status": "available"}})
        backup_directory = create_backup(old_cluster)
        old_cluster.run_local("cut", "us-west")
        if not IS_CONTROL:
            kill_nodes(old_cluster, LOG_NODES)
            start_nodes(old_cluster, LOG_NODES)
            wait_for_leader(home_url)
        old_seq_no = write_bulk(home_url, "listings", {"sold": {"status": "sold"}})[0]["_seq_no"]
        old_cluster.run_local("heal")
        wait_for_green(region_url)
        old_watermark = read_watermark(region_url)
        kill_nodes(old_cluster, LOG_NODES)
        export_file = old_cluster.directory / "listings.ndjson"
        run_export(region_url, backup_directory, "listings", export_file).check_returncode()
        old_cluster.run_local("down")

        with Cluster("--regions", 2) as new_cluster:
            # Only the configuration of this first start is kept.
            new_cluster.run_local("down")
            shutil.rmtree(new_cluster.directory / "data")
            run_parallel(
                lambda node: restore_node(new_cluster, backup_directory, node, "--replace-topology"), LOG_NODES
            )
            new_cluster.run_local("up", *new_cluster.up_options)
            home_url, region_url = new_cluster.get_url(), new_cluster.get_url("us-west")
            run_load(home_url, "listings", export_file).check_returncode()
            new_seq_no = write_bulk(home_url, "listings", {"new": {"status": "available"}})[0]["_seq_no"]
            wait_for_green(region_url)
            new_watermark = read_watermark(region_url)
            response = send_request("GET", f"{region_url}/listings/_doc/sold?min_watermark={old_seq_no}")

    log_step(f"_seq_no {old_seq_no} -> {new_seq_no}, watermark {old_watermark} -> {new_watermark}")
    violations = []
    if new_seq_no <= old_seq_no:
        violations.append(f"_seq_no fell from {old_seq_no} to {new_seq_no}")
    if new_watermark < old_watermark:
        violations.append(f"the watermark of us-west fell from {old_watermark} to {new_watermark}")
    if response.status != 200:
        violations.append(f"min_watermark={old_seq_no} of a loaded write returned {response.status} in a green region")
    return violations


run_reproduction(reproduce)
