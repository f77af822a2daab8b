"""OP-05, BR-04: restore, export, reseed and load lose saved writes if an index's definition changed after the backup.

Cases:
  recreated  The index was deleted, created again and refilled.
  alias      The index got an alias, and the operator exports and loads under that alias.
  relisted   An index with skip_writes_to_deleted got allow_recreate, and one deleted id was created again.
With --control the same documents are written without these changes.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    describe_result,
    read_sources,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_parallel,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def create_sources(numbers: range, title: str) -> dict[str, dict]:
    return {f"listing-{number}": {"title": title, "price": number} for number in numbers}


def create_deletes(numbers: range) -> dict[str, None]:
    return {f"listing-{number}": None for number in numbers}


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        export_names = {"recreated": "recreated", "aliased": "shop", "relisted": "relisted"}
        create_index(url, "recreated")
        create_index(url, "aliased", aliases={"shop": {}} if IS_CONTROL else {})
        create_index(url, "relisted", {"skip_writes_to_deleted": True, "allow_recreate": IS_CONTROL})
        for index in export_names:
            write_bulk(url, index, create_sources(range(100), "first"))
            write_bulk(url, index, create_sources(range(100), "before the backup"))
        write_bulk(url, "relisted", create_deletes(range(1)))
        backup_directory = create_backup(cluster)

        if not IS_CONTROL:
            require_success("DELETE", f"{url}/recreated")
            create_index(url, "recreated")
            require_success("PUT", f"{url}/aliased/_alias/shop")
            require_success("PUT", f"{url}/relisted/_settings", {"allow_recreate": True})
        write_bulk(url, "recreated", create_sources(range(100), "after the backup"))
        write_bulk(url, "shop", create_sources(range(10), "after the backup") | create_deletes(range(50, 100)))
        require_success("PUT", f"{url}/relisted/_create/listing-0", {"title": "relisted"})
        for start in range(100, 12_100, 2_000):
            write_bulk(url, "relisted", create_sources(range(start, start + 2_000), "after the backup"))
        refresh_region(url)
        expected_sources = {index: read_sources(url, index) for index in export_names}

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        files = {index: cluster.directory / f"{index}.ndjson" for index in export_names}
        exports = run_parallel(
            lambda index: run_export(url, backup_directory, export_names[index], files[index]), files
        )
        # An export that refuses, before the re-seed has discarded the region's data, loses nothing.
        exported_indexes = [index for index, result in zip(files, exports) if result.returncode == 0]
        if IS_CONTROL and len(exported_indexes) < len(files):
            raise RuntimeError(f"only {exported_indexes} were exported")
        run_reseed(url)
        loads = run_parallel(lambda index: run_load(url, index, files[index]), exported_indexes)
        refresh_region(url)

        violations = []
        for index, result in zip(exported_indexes, loads):
            expected, actual = expected_sources[index], read_sources(url, index)
            lost_count = sum(actual.get(document_id) != source for document_id, source in expected.items())
            resurrected_count = len(actual.keys() - expected.keys())
            rejected_count = (result.stdout + result.stderr).count(" rejected: ")
            if lost_count + resurrected_count > rejected_count:
                violations.append(
                    f"[{index}] {lost_count} saved writes are lost and {resurrected_count} deleted documents are back; "
                    f"export had exit code 0, and load {describe_result(result)}"
                )
        return violations


run_reproduction(reproduce)
