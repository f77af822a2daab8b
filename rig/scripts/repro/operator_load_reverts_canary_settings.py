"""OP-05: `load` reverts the settings of a rebuild that the backup holds, although nothing changed them after the backup.

A manual rebuild sets allow_recreate to false and number_of_replicas to 2, and only us-east switches. The export is from us-west.
With --control, both regions switch before the backup.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_backup,
    create_index,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def get_settings(url: str) -> list[str]:
    settings = require_success("GET", f"{url}/listings").body["listings"]["settings"]["index"]
    return [settings.get("allow_recreate"), settings.get("number_of_replicas")]


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(url, "listings", {"allow_recreate": "always", "number_of_replicas": 0})
        write_bulk(url, "listings", {"sold": {"price": 1}})
        rebuild = {"settings": {"allow_recreate": False, "number_of_replicas": 2}, "cutover": "manual"}
        require_success("POST", f"{url}/listings/_rebuild", rebuild)
        regions = ["us-east", "us-west"] if IS_CONTROL else ["us-east"]
        for region in regions:
            require_success("POST", f"{url}/listings/_rebuild/_cutover?region={region}")
        expected = ["false", "2"]
        if not wait_until(lambda: all(get_settings(cluster.get_url(region)) == expected for region in regions), 60):
            raise RuntimeError(f"{regions} did not switch: {get_settings(url)}")
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"sold": None})
        refresh_region(region_url)
        restore_home(cluster, backup_directory)
        wait_for_mismatch(url, "us-west")
        export_file = cluster.directory / "listings.ndjson"
        run_export(region_url, backup_directory, "listings", export_file).check_returncode()
        run_reseed(url)
        if get_settings(url) != expected:
            raise RuntimeError(f"after the re-seed, the settings are {get_settings(url)}")
        exit_code = run_load(url, "listings", export_file).returncode
        refresh_region(url)
        if (actual := get_settings(url)) == expected:
            return []
        status = send_request("PUT", f"{url}/listings/_doc/sold", {"price": 2}).status
        return [
            f"load exits with {exit_code}; allow_recreate and number_of_replicas are {actual}, expected {expected}; "
            f"a late write to the deleted id has status {status}"
        ]


run_reproduction(reproduce)
