"""OP-05, BR-04: an export lacks the tombstone of an id created after the backup, and its rows outrank newer writes.

With --no-log the relays retain no records, so `export` must derive the deletes from the backup, and say what it lacks.
With --control no id is both created and deleted after the backup, and no write precedes the load.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    create_backup,
    create_index,
    read_sources,
    refresh_region,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)

HAS_LOG = "--no-log" not in sys.argv


def reproduce() -> list[str]:
    with Cluster("--regions", 1, *([] if HAS_LOG else ["--set=channel.retention_time=2s"])) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {"edited": {"price": 1}, "deleted": {"price": 1}})
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"edited": {"price": 2}, "transient": {"price": 2}, "deleted": None})
        write_bulk(url, "listings", {"edited": {"price": 3}} | ({} if IS_CONTROL else {"transient": None}))
        for _ in range(0 if HAS_LOG else 80):
            write_bulk(url, "listings", {"edited": {"price": 3}})
            time.sleep(1)
        refresh_region(url)
        expected_sources = read_sources(url, "listings")

        restore_home(cluster, backup_directory, "--skip-exports")
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        export_file = cluster.directory / "listings.ndjson"
        export = run_export(
            url, backup_directory, "listings", export_file, *([] if HAS_LOG else ["--allow-missing-deletes"])
        )
        if export.returncode != 0 or ("logs lack records" in export.stdout) == HAS_LOG:
            raise RuntimeError(f"unexpected result of export: {export.stdout} {export.stderr}")
        run_reseed(url)
        if not IS_CONTROL:
            expected_sources["edited"] = {"status": "sold"}
            write_bulk(url, "listings", {"edited": expected_sources["edited"]})
        run_load(url, "listings", export_file)

        violations = []
        if (sources := read_sources(url, "listings")) != expected_sources:
            violations.append(f"after the load the index has {sources}, expected {expected_sources}")
        if HAS_LOG and not IS_CONTROL and send_request("PUT", f"{url}/listings/_doc/transient", {}).status != 410:
            violations.append("an id that was deleted after the backup can be created again")
        return violations


run_reproduction(reproduce)
