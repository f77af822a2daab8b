"""OP-05, OP-08, BR-04, WR-01: after the lost-majority procedure, export and load lose writes with either possible backup.

docs/backup.md tells the operator to export before a re-seed, and `export` needs a backup.
  earlier  With the last backup before the loss, deletes get a version below home's, and `load` skips them.
  later    With a new backup of the recovered home, `export` compares positions of two histories. It omits the first lost
           writes, and emits a delete for each document that the recovered home has saved since.
Every command exits with 0. With --control, the backup ends exactly where the survivor's log ends.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    log_step,
    read_sources,
    refresh_region,
    resume_writes,
    run_export,
    run_load,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)

INDEXES = ["earlier", "later"]


def create_sources(prefix: str, count: int, title: str | None) -> dict[str, dict | None]:
    return {f"{prefix}-{number}": title and {"title": title} for number in range(count)}


def get_applied_seq_no(url: str, node: str) -> float:
    lines = str(send_request("GET", f"{url}/metrics?node={node}").body).splitlines()
    return max(
        (float(line.split()[-1]) for line in lines if line.startswith("tidemark_home_applied_seq_no")), default=0
    )


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        survivor, *lost_nodes = LOG_NODES
        backups = {}
        for index in INDEXES:
            create_index(home_url, index)
            write_bulk(home_url, index, create_sources("listing", 40, "created"))
        if not IS_CONTROL:
            backups["earlier"] = create_backup(cluster, "earlier-backup")
        for index in INDEXES:
            write_bulk(home_url, index, create_sources("listing", 40, "first edit"))
            last_seq_no = write_bulk(home_url, index, create_sources("listing", 40, "second edit"))[-1]["_seq_no"]
        if not wait_until(lambda: get_applied_seq_no(home_url, survivor) > last_seq_no, 30):
            raise RuntimeError(f"{survivor} has not applied seq_no {last_seq_no}")
        if IS_CONTROL:
            backups = dict.fromkeys(INDEXES, create_backup(cluster))

        kill_nodes(cluster, [survivor])
        for index in reversed(INDEXES):
            write_bulk(
                home_url,
                index,
                create_sources("regional", 30, "only in the region") | create_sources("listing", 20, None),
            )
        refresh_region(region_url)
        expected_sources = {index: read_sources(region_url, index) for index in INDEXES}

        log_step(f"losing the disks of {lost_nodes}, and copying the log directory of {survivor}")
        kill_nodes(cluster, lost_nodes)
        for node in lost_nodes:
            shutil.rmtree(cluster.directory / "data" / node)
            shutil.copytree(cluster.directory / "data" / survivor / "log", cluster.directory / "data" / node / "log")
        start_nodes(cluster, LOG_NODES)
        wait_for_leader(home_url)
        if not wait_for_mismatch(home_url, "us-west"):
            raise RuntimeError("us-west reports no history mismatch")
        resume_writes(home_url)
        new_sources = create_sources("recovered", 20, "saved by the recovered home")
        write_bulk(home_url, "later", new_sources)
        expected_sources["later"] |= new_sources
        if not IS_CONTROL:
            backups["later"] = create_backup(cluster, "later-backup")

        files = {index: cluster.directory / f"{index}.ndjson" for index in INDEXES}
        exports = run_parallel(lambda index: run_export(region_url, backups[index], index, files[index]), INDEXES)
        # An export that refuses, before the re-seed has discarded the region's data, loses nothing.
        exported_indexes = [index for index, result in zip(INDEXES, exports) if result.returncode == 0]
        if IS_CONTROL and exported_indexes != INDEXES:
            raise RuntimeError(f"only {exported_indexes} were exported")
        run_reseed(home_url)
        loads = run_parallel(lambda index: run_load(home_url, index, files[index]), exported_indexes)
        refresh_region(region_url)

        violations = []
        for index, result in zip(exported_indexes, loads):
            expected, actual = expected_sources[index], read_sources(region_url, index)
            missing_ids = [document_id for document_id, source in expected.items() if actual.get(document_id) != source]
            deleted_count = sum(document_id in new_sources for document_id in missing_ids)
            if actual != expected:
                violations.append(
                    f"[{index} backup] {len(actual.keys() - expected.keys())} of 20 deleted documents are back, "
                    f"{len(missing_ids) - deleted_count} of the region's 30 documents are missing, and {deleted_count} documents "
                    f"that the recovered home had saved are deleted; exit codes: export 0, load {result.returncode}"
                )
        return violations


run_reproduction(reproduce)
