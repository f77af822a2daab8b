"""OP-05: `load` of an export refuses a relisted id, and its repetition undoes later changes of aliases and settings.

The id was created again while `allow_recreate` was briefly on. After the first load, one alias moves to a third index, another
moves back, and a setting is reverted. With --control the setting stays on, and nothing changes between the loads.
With --no-rows, no document changes after the backup.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    create_backup,
    create_index,
    refresh_region,
    require_success,
    restore_home,
    resume_writes,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)

HAS_ROWS = "--no-rows" not in sys.argv


def move_alias(url: str, alias: str, index: str) -> None:
    actions = [{"remove": {"index": "*", "alias": alias}}, {"add": {"index": index, "alias": alias}}]
    require_success("POST", f"{url}/_aliases", {"actions": actions})


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, export_file = cluster.get_url(), cluster.directory / "v2.ndjson"
        create_index(url, "v1", aliases={"advanced": {}, "reverted": {}})
        create_index(url, "v2")
        write_bulk(url, "v2", {"relisted": None if HAS_ROWS else {"price": 1}})
        backup_directory = create_backup(cluster)
        require_success("PUT", f"{url}/v2/_settings", {"allow_recreate": True, "skip_writes_to_deleted": True})
        if HAS_ROWS:
            require_success("PUT", f"{url}/v2/_create/relisted", {"price": 1})
            write_bulk(url, "v2", {"created": {"price": 1}})
        if not IS_CONTROL:
            require_success("PUT", f"{url}/v2/_settings", {"allow_recreate": False})
        for alias in ("advanced", "reverted"):
            move_alias(url, alias, "v2")
        refresh_region(url)

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        run_export(url, backup_directory, "v2", export_file).check_returncode()
        run_reseed(url)

        violations = []
        first_load = run_load(url, "v2", export_file)
        if first_load.returncode != 0 or f"{2 if HAS_ROWS else 0} saved" not in first_load.stdout:
            violations.append("the first load fails, or does not save the relisted id")
        if list(require_success("GET", f"{url}/_alias/advanced").body) != ["v2"]:
            violations.append("the first load does not move the alias")
        if not IS_CONTROL:
            create_index(url, "v3")
            move_alias(url, "advanced", "v3")
            move_alias(url, "reverted", "v1")
            require_success("PUT", f"{url}/v2/_settings", {"skip_writes_to_deleted": False})
        # A change of these settings does not wait for the region.
        refresh_region(url)
        paths = ("_alias/advanced", "_alias/reverted", "v2/_settings")
        expected_bodies = {path: require_success("GET", f"{url}/{path}").body for path in paths}
        if (exit_code := run_load(url, "v2", export_file).returncode) != (0 if IS_CONTROL else 1):
            violations.append(f"the second load exits with {exit_code}")
        refresh_region(url)
        for path, expected in expected_bodies.items():
            if (body := require_success("GET", f"{url}/{path}").body) != expected:
                violations.append(f"the second load has changed {path} from {expected} to {body}")
        # The hold awaits the export of v1, and no document can be read before it ends.
        resume_writes(url)
        refresh_region(url)
        relisted = send_request("GET", f"{url}/v2/_doc/relisted")
        if relisted.status != 200 or relisted.body["_source"] != {"price": 1}:
            violations.append(f"the relisted id has {relisted.status} {relisted.body}")
        return violations


run_reproduction(reproduce)
