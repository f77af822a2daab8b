"""OP-05, BR-04: after a lost majority, `load` with an older backup omits lost changes of aliases and settings.

After the backup, allow_recreate becomes `always` and an alias moves to listings-v2. The survivor has both changes, but
not their reversal. docs/backup.md says that any backup will do. With --control, the backup is of the recovered home.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    require_success,
    run_export,
    run_load,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_mismatch,
    write_bulk,
)

INDEXES = ["listings-v1", "listings-v2"]


def change_definition(url: str, old_index: str, new_index: str, allow_recreate: str) -> None:
    actions = [
        {"remove": {"index": old_index, "alias": "listings"}},
        {"add": {"index": new_index, "alias": "listings"}},
    ]
    require_success("POST", f"{url}/_aliases", {"actions": actions})
    require_success("PUT", f"{url}/{INDEXES[0]}/_settings", {"allow_recreate": allow_recreate})


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        for index in INDEXES:
            create_index(url, index, {"allow_recreate": False}, aliases={"listings": {}} if index == INDEXES[0] else {})
            write_bulk(url, index, {f"listing-{number}": {"status": "available"} for number in range(10)})
        if not IS_CONTROL:
            backup_directory = create_backup(cluster)
        change_definition(url, INDEXES[0], INDEXES[1], "always")
        time.sleep(2)
        survivor, lost_nodes = LOG_NODES[2], LOG_NODES[:2]
        kill_nodes(cluster, [survivor])
        refresh_region(url)
        change_definition(url, INDEXES[1], INDEXES[0], "false")
        write_bulk(url, "listings", {"listing-0": None})
        refresh_region(url)

        kill_nodes(cluster, lost_nodes)
        for node in lost_nodes:
            shutil.rmtree(cluster.directory / "data" / node / "log")
            shutil.copytree(cluster.directory / "data" / survivor / "log", cluster.directory / "data" / node / "log")
        start_nodes(cluster, LOG_NODES)
        if not wait_for_mismatch(url, "us-east", 60):
            raise RuntimeError("the region reports no history mismatch")
        if IS_CONTROL:
            backup_directory = create_backup(cluster)
        files = {index: cluster.directory / f"{index}.ndjson" for index in INDEXES}
        run_parallel(lambda index: run_export(url, backup_directory, index, files[index]).check_returncode(), INDEXES)
        run_reseed(url)
        exit_codes = [run_load(url, index, files[index]).returncode for index in INDEXES]
        refresh_region(url)

        violations = []
        response = send_request("GET", f"{url}/listings/_doc/listing-0")
        if response.status != 404:
            violations.append(f"loads exited with {exit_codes}; the alias returns the deleted listing: {response.body}")
        response = send_request("PUT", f"{url}/{INDEXES[0]}/_doc/listing-0", {"status": "late edit"})
        if response.status != 410:
            violations.append(f"loads exited with {exit_codes}; a write to the deleted id gets {response.status}")
        return violations


run_reproduction(reproduce)
