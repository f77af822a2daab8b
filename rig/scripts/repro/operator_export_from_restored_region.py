"""OP-05: `export` succeeds with no rows from a region that already follows the restored home.

After the loss of home's machines, home's own region follows the restored history, so it has "the highest watermark" that
docs/backup.md asks for. The check that a region follows no home needs a write during the export, but writers are stopped
until the load. With --control, the export reads the region that reports the mismatch.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    describe_result,
    get_replication,
    kill_nodes,
    refresh_region,
    restore_node,
    run_export,
    run_parallel,
    start_nodes,
    wait_for_green_but_for_hold,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {"earlier": {"price": 0}})
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(cluster.get_url("us-west"))

        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        wait_for_green_but_for_hold(url)
        if not wait_for_mismatch(url, "us-west"):
            raise RuntimeError("us-west reports no history mismatch")

        output_file = cluster.directory / "listings.ndjson"
        region = "us-west" if IS_CONTROL else "us-east"
        result = run_export(cluster.get_url(region), backup_directory, "listings", output_file)
        if result.returncode != 0:
            if IS_CONTROL:
                raise RuntimeError(describe_result(result))
            return []
        row_count = len(output_file.read_text().splitlines())
        if row_count >= 100:
            return []
        watermarks = {name: status["watermark"] for name, status in get_replication(url)["regions"].items()}
        return [
            f"export from {region} has exit code 0 and {row_count} of the 100 writes after the backup; watermarks: {watermarks}"
        ]


run_reproduction(reproduce)
