"""HD-05: `recover` does not repeat the end of a rebuild, so home rejects saved documents and keeps its write hold.

Trigger: the backup is taken while a rebuild keeps its previous generation, in which `code` is a long. The operator then deletes that
generation (as the end of `keep_previous` does), and a client saves the code "abc". Home is restored.
With --abort, the backup is taken during a manual rebuild that maps `code` as a long, which is then aborted.
Expected: `recover` exits with 0, and the listing is served. Got: exit code 1, a rejected row, and every write gets 429.
With --control, the backup is taken after the end of the rebuild.
"""

import sys

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from operator_recovery_support import read_current_sources, run_recover
from operator_restore_support import create_cluster
from operator_support import create_backup, create_index, refresh_region, require_success, restore_home, write_bulk

ABORTS = "--abort" in sys.argv


def create_mappings(code_type: str) -> dict:
    return {"dynamic": False, "properties": {"code": {"type": code_type}}}


def reproduce() -> list[str]:
    with create_cluster(1, "--set", "timer_scale=3", "--set", "tick_interval=500ms") as cluster:
        url = cluster.get_url()
        rebuild_url = f"{url}/listings/_rebuild"
        create_index(url, "listings", {"number_of_shards": 1}, create_mappings("keyword" if ABORTS else "long"))
        write_bulk(url, "listings", {"first": {"code": 1}})
        options = {"cutover": "manual"} if ABORTS else {"keep_previous": "1h"}
        mappings = create_mappings("long" if ABORTS else "keyword")
        require_success("POST", rebuild_url, {"mappings": mappings, "confirm_field_changes": ["code"], **options})
        state = "ready" if ABORTS else "active"
        if not wait_until(lambda: require_success("GET", rebuild_url).body["regions"]["us-east"]["state"] == state, 90):
            raise RuntimeError(f"the rebuild lacks state={state} after 90 s")
        backup_directory = None if IS_CONTROL else create_backup(cluster)
        require_success("DELETE", rebuild_url if ABORTS else f"{rebuild_url}/_previous")
        backup_directory = backup_directory or create_backup(cluster)
        write_bulk(url, "listings", {"second": {"code": "abc"}})
        refresh_region(url)

        restore_home(cluster, backup_directory)
        if (exit_code := run_recover(cluster, url, backup_directory).returncode) != 0:
            status = send_request("PUT", f"{url}/listings/_doc/third", {"code": 3}).status
            return [f"recover exits with {exit_code}, and a write gets {status}"]
        sources = read_current_sources(url, "listings")
        return [] if sources.get("second") == {"code": "abc"} else [f"the index has {sources}"]


run_reproduction(reproduce)
