"""OP-05: `export` skips a gap in the longest log and exits with 0, so a deleted document is back.

us-west is cut off before a delete, and eu after it. The relays of us-east have the longest logs, but retention has removed the delete
from them. The script exports from us-west, as an operator must if the other regions cannot be searched. No log has the edits after the delete,
so `export` may demand both --allow-missing options. With --control the relays retain their logs.
"""

import json
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    refresh_region,
    restore_home,
    run_export,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 3, *([] if IS_CONTROL else ["--set=channel.retention_time=2s"])) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        export_file = cluster.directory / "listings.ndjson"
        create_index(home_url, "listings")
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        cluster.run_local("cut", "us-west")
        write_bulk(home_url, "listings", {"sold": None})
        refresh_region(cluster.get_url("eu"))
        cluster.run_local("cut", "eu")
        for price in range(80):
            write_bulk(home_url, "listings", {"edited": {"price": price}})
            time.sleep(1)
        restore_home(cluster, backup_directory)
        cluster.run_local("heal")
        if not wait_for_mismatch(home_url, "us-west"):
            raise RuntimeError("us-west reports no history mismatch")
        export = run_export(region_url, backup_directory, "listings", export_file)
        if export.returncode == 1 and "logs lack records" in export.stderr and not export_file.exists():
            options = ["--allow-missing-deletes", "--allow-missing-writes"]
            export = run_export(region_url, backup_directory, "listings", export_file, *options)
        export.check_returncode()
        rows = [row for row in map(json.loads, export_file.read_text().splitlines()) if row.get("_id") == "sold"]
        return [] if [row["_source"] for row in rows] == [None] else [f"the deleted id has the rows {rows}"]


run_reproduction(reproduce)
