"""Bug 1760: `load` drops an `external_gte` put of the old home that gave a field its earlier value.

The new home changes a price from 10 to 20. The cut-off old home then confirms 15, and then 10, both with version 11.
Expected: `load` saves or names the price. With --control, the second put has version 12.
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


def put_price(url: str, price: int, version: int) -> None:
    path = f"/listings/_doc/a?version_type=external_gte&version={version}"
    require_status(send_request("PUT", url + path, {"price": price}), 200, 201)


def reproduce() -> list[str]:
    with create_cluster(2) as cluster:
        old_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings")
        backup_directory = create_backup(cluster)
        put_price(old_url, 10, 10)
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        old_leader = wait_for_leader(old_url)
        restore_in_us_west(cluster, backup_directory)
        recover_in_us_west(cluster, backup_directory)
        require_status(send_request("POST", f"{url}/listings/_update/a", {"doc": {"price": 20}}), 200)
        put_price(old_url, 15, 11)
        put_price(old_url, 10, 12 if IS_CONTROL else 11)

        cluster.run_local("heal")
        wait_for_fence(cluster, [old_leader])
        cluster.run_local("stop", old_leader)
        export_file = cluster.directory / "late.ndjson"
        export_log_node(cluster, url, old_leader, "listings", export_file).check_returncode()
        result = run_cli("load", "--url", url, "--index", "listings", export_file, check=False)
        log_step(f"load: {describe_result(result)}")
        price = read_current_sources(url, "listings")["a"]["price"]
        is_named = "[price]" in result.stdout + result.stderr
        return [] if price == 10 or is_named else [f"load exited with {result.returncode}, and kept price={price}"]


run_reproduction(reproduce)
