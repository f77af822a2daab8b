"""OP-05, BR-04: `load` of an export undoes writes that the restored home has confirmed, and exits with 0.

After the backup, index [recreated] is deleted and created again, and alias [listings] moves to a new index. The restored home
then confirms a delete in the first, and a delete, an edit and a create through the alias. `load` must keep them, or fail.
With --control neither the index nor the alias changes after the backup.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    read_sources,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)

INITIAL_SOURCES: dict[str, dict | None] = {name: {"status": "available"} for name in ("deleted", "edited", "unchanged")}
RECOVERED_WRITES: dict[str, dict[str, dict | None]] = {
    "recreated": {"deleted": None},
    "listings": {"deleted": None, "edited": {"status": "sold"}, "created": {"status": "available"}},
}


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "recreated")
        create_index(url, "listings_v1", aliases={"listings": {}})
        for name in RECOVERED_WRITES:
            write_bulk(url, name, INITIAL_SOURCES)
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            require_success("DELETE", f"{url}/recreated")
            for name in ("recreated", "listings_v2"):
                create_index(url, name)
                write_bulk(url, name, INITIAL_SOURCES)
            actions = [
                {"remove": {"index": "listings_v1", "alias": "listings"}},
                {"add": {"index": "listings_v2", "alias": "listings"}},
            ]
            require_success("POST", f"{url}/_aliases", {"actions": actions})
        for name in RECOVERED_WRITES:
            write_bulk(url, name, {"later": {"status": "available"}})
        refresh_region(url)

        restore_home(cluster, backup_directory, "--skip-exports")
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        for name in RECOVERED_WRITES:
            run_export(url, backup_directory, name, cluster.directory / f"{name}.ndjson").check_returncode()
        run_reseed(url)

        violations = []
        for name, writes in RECOVERED_WRITES.items():
            write_bulk(url, name, writes)
            exit_code = run_load(url, name, cluster.directory / f"{name}.ndjson").returncode
            refresh_region(url)
            sources = read_sources(url, name)
            violations += [
                f"load exited with 0, but [{name}] has {sources.get(document_id)} for [{document_id}], expected {expected}"
                for document_id, expected in writes.items()
                if exit_code == 0 and sources.get(document_id) != expected
            ]
        return violations


run_reproduction(reproduce)
