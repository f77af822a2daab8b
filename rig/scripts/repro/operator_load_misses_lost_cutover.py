"""OP-05, RB-05, RB-11: a cutover or a rollback after the backup is lost, and `load` exits with 0.

The backup is taken while index [switched] is being rebuilt, and while index [reverted] keeps its previous generation. The first
then cuts over, and the second is rolled back. With --control both happen before the backup.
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

INDEX_NAMES = ("switched", "reverted")


def create_mappings(analyzer: str) -> dict:
    return {"properties": {"title": {"type": "text", "analyzer": analyzer}}}


def count_matches(url: str, index: str) -> int:
    return require_success("POST", f"{url}/{index}/_count", {"query": {"match": {"title": "lamp"}}}).body["count"]


def wait_for_state(url: str, index: str, state: str) -> None:
    if not wait_until(
        lambda: require_success("GET", f"{url}/{index}/_rebuild").body["regions"]["us-east"]["state"] == state, 90
    ):
        raise RuntimeError(f"the rebuild of [{index}] is not {state} after 90 s")


def switch_layouts(url: str) -> None:
    require_success("POST", f"{url}/switched/_rebuild/_cutover")
    require_success("POST", f"{url}/reverted/_rebuild/_rollback")
    if not wait_until(lambda: all(count_matches(url, index) == 1 for index in INDEX_NAMES), 90):
        raise RuntimeError("the indexes do not have the standard analyzer after 90 s")


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "switched", mappings=create_mappings("whitespace"))
        create_index(url, "reverted", mappings=create_mappings("standard"))
        for index in INDEX_NAMES:
            write_bulk(url, index, {"earlier": {"title": "Brass Lamp"}})
        require_success(
            "POST", f"{url}/switched/_rebuild", {"mappings": create_mappings("standard"), "cutover": "manual"}
        )
        require_success(
            "POST", f"{url}/reverted/_rebuild", {"mappings": create_mappings("whitespace"), "keep_previous": "1h"}
        )
        wait_for_state(url, "switched", "ready")
        wait_for_state(url, "reverted", "active")
        if IS_CONTROL:
            switch_layouts(url)
            for index in INDEX_NAMES:
                wait_for_state(url, index, "active")
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            switch_layouts(url)
        for index in INDEX_NAMES:
            write_bulk(url, index, {"later": {"title": "Desk Lamp"}})
        refresh_region(url)

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        for index in INDEX_NAMES:
            run_export(url, backup_directory, index, cluster.directory / f"{index}.ndjson").check_returncode()
        run_reseed(url)
        violations = []
        for index in INDEX_NAMES:
            exit_code = run_load(url, index, cluster.directory / f"{index}.ndjson").returncode
            if exit_code == 0 and (match_count := count_matches(url, index)) != 2:
                violations.append(
                    f"load exited with 0, but [lamp] matches {match_count} documents of [{index}], expected 2"
                )
        return violations


run_reproduction(reproduce)
