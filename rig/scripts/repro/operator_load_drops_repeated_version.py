"""Bug 1760: `load` drops an `external_gte` put of the old home that gave a field its earlier value.

The new home changes each price from 10 to 20. The cut-off old home then confirms 15, and then 10, both with version 11
or both with the listing's version 10. Expected: `load` saves or names each price, and names no listing that the old
home has not written since the cut. With --control, each second put has version 12.
"""

from harness import IS_CONTROL, run_cli, run_reproduction, send_request
from operator_recovery_support import (
    export_log_node,
    read_current_sources,
    recover_in_us_west,
    restore_in_us_west,
    wait_for_fence,
)
from operator_restore_support import create_cluster
from operator_support import create_backup, create_index, describe_result, log_step, refresh_region, wait_for_leader
from upgrade_support import require_status

VERSIONS_BY_ID = {"next": 11, "same": 10, "updated": 10}
UNCHANGED_ID = "unchanged"


def put_price(url: str, document_id: str, price: int, version: int) -> None:
    path = f"/listings/_doc/{document_id}?version_type=external_gte&version={version}"
    require_status(send_request("PUT", url + path, {"price": price}), 200, 201)


def update_fields(url: str, document_id: str, fields: dict) -> None:
    require_status(send_request("POST", f"{url}/listings/_update/{document_id}", {"doc": fields}), 200)


def reproduce() -> list[str]:
    with create_cluster(2) as cluster:
        old_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings")
        backup_directory = create_backup(cluster)
        for document_id in [*VERSIONS_BY_ID, UNCHANGED_ID]:
            put_price(old_url, document_id, 10, 10)
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        old_leader = wait_for_leader(old_url)
        restore_in_us_west(cluster, backup_directory)
        recover_in_us_west(cluster, backup_directory)
        update_fields(url, UNCHANGED_ID, {"price": 20})
        for document_id, version in VERSIONS_BY_ID.items():
            update_fields(url, document_id, {"price": 20})
            put_price(old_url, document_id, 15, version)
            put_price(old_url, document_id, 10, 12 if IS_CONTROL else version)
        update_fields(old_url, "updated", {"status": "sold"})

        cluster.run_local("heal")
        wait_for_fence(cluster, [old_leader])
        cluster.run_local("stop", old_leader)
        export_file = cluster.directory / "late.ndjson"
        export_log_node(cluster, url, old_leader, "listings", export_file).check_returncode()
        result = run_cli("load", "--url", url, "--index", "listings", export_file, check=False)
        log_step(f"load: {describe_result(result)}")
        output = result.stdout + result.stderr
        sources = read_current_sources(url, "listings")
        failures = [
            f"load exited with {result.returncode}, and kept {sources[document_id]} of [{document_id}]"
            for document_id in VERSIONS_BY_ID
            if sources[document_id]["price"] != 10
            and not any(f"[{document_id}]" in line and "[price]" in line for line in output.splitlines())
        ]
        if sources["updated"].get("status") != "sold":
            failures.append(f"load did not merge the status: {sources['updated']}")
        if f"[{UNCHANGED_ID}]" in output or sources[UNCHANGED_ID]["price"] != 20:
            failures.append(f"load named or changed [{UNCHANGED_ID}]: {sources[UNCHANGED_ID]}")
        return failures


run_reproduction(reproduce)
