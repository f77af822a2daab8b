"""OP-05: if the backup was taken during a rebuild, `load` omits the settings that this rebuild changed, and exits with 0.

The export's base is the rebuild's target generation, but the re-seed drops that rebuild. With --control the backup precedes it.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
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

CHANGED_SETTINGS = {"number_of_replicas": "2", "allow_recreate": "true"}


def read_settings(url: str) -> dict[str, str | None]:
    settings = require_success("GET", f"{url}/listings/_settings").body["listings"]["settings"]["index"]
    return {name: settings.get(name) for name in CHANGED_SETTINGS}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings", {"allow_recreate": "always"})
        write_bulk(home_url, "listings", {"sold": {"status": "available"}})
        backup_directory = create_backup(cluster) if IS_CONTROL else None
        # The manual cutover only stands in for the duration of a large rebuild.
        require_success("POST", f"{home_url}/listings/_rebuild", {"settings": CHANGED_SETTINGS, "cutover": "manual"})
        backup_directory = backup_directory or create_backup(cluster)
        require_success("POST", f"{home_url}/listings/_rebuild/_cutover")
        if not wait_until(lambda: read_settings(region_url) == read_settings(home_url) == CHANGED_SETTINGS, 60):
            raise RuntimeError("the regions did not switch within 60 s")
        write_bulk(home_url, "listings", {"sold": None})
        refresh_region(region_url)

        restore_home(cluster, backup_directory)
        wait_for_mismatch(home_url, "us-west")
        export_file = cluster.directory / "listings.ndjson"
        run_export(region_url, backup_directory, "listings", export_file).check_returncode()
        run_reseed(home_url)
        result = run_load(home_url, "listings", export_file)
        refresh_region(home_url)
        settings = read_settings(home_url)
        if result.returncode != 0 or settings == CHANGED_SETTINGS:
            return []
        late_edit = '{"index": {"_id": "sold"}}\n{"status": "available"}\n'
        status = require_success("POST", f"{home_url}/listings/_bulk", late_edit).body["items"][0]["index"]["status"]
        return [
            f"load exited with 0, but the settings are {settings}, expected {CHANGED_SETTINGS};"
            f" a late edit of the deleted listing returned {status}, expected 410"
        ]


run_reproduction(reproduce)
