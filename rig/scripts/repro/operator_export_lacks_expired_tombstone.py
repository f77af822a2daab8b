"""BR-04: an id that was created and deleted after the backup, and before the relays' logs begin, can be created again.

An `export` that fails, names the cause and leaves no file passes. With --control the relays retain their logs.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    create_backup,
    create_index,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, *([] if IS_CONTROL else ["--set=channel.retention_time=2s"])) as cluster:
        url, export_file = cluster.get_url(), cluster.directory / "listings.ndjson"
        create_index(url, "listings")
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"transient": {"price": 1}})
        write_bulk(url, "listings", {"transient": None})
        for price in range(80):
            write_bulk(url, "listings", {"edited": {"price": price}})
            time.sleep(1)
        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        export = run_export(url, backup_directory, "listings", export_file)
        if not IS_CONTROL and export.returncode == 1 and "logs lack records" in export.stderr:
            return ["the failed export has left a file"] if export_file.exists() else []
        export.check_returncode()
        run_reseed(url)
        run_load(url, "listings", export_file).check_returncode()
        status = send_request("PUT", f"{url}/listings/_doc/transient", {}).status
        return [] if status == 410 else [f"a write to the deleted id gets {status}, expected 410"]


run_reproduction(reproduce)
