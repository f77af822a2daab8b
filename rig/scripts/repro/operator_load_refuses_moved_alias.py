"""OP-05: after a restore, `load` leaves an alias on its old index if that index's export was loaded first.

After the backup, listings-v1 gets a write, the alias moves to listings-v2, and one listing is deleted through it.
No client writes after the restore. With --control, the two exports are loaded in the opposite order.
With --leader-change, the leader restarts after each load.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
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
    wait_for_green_but_for_hold,
    wait_for_mismatch,
    write_bulk,
)

INDEXES = ["listings-v1", "listings-v2"]


def move_alias(url: str, old_index: str, new_index: str) -> None:
    actions = [
        {"remove": {"index": old_index, "alias": "listings"}},
        {"add": {"index": new_index, "alias": "listings"}},
    ]
    require_success("POST", f"{url}/_aliases", {"actions": actions})


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        sources = {f"listing-{number}": {"status": "available"} for number in range(10)}
        create_index(url, INDEXES[0], aliases={"listings": {}})
        write_bulk(url, "listings", sources)
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"listing-0": {"status": "available"}})
        create_index(url, INDEXES[1])
        write_bulk(url, INDEXES[1], sources)
        move_alias(url, *INDEXES)
        write_bulk(url, "listings", {"listing-1": None, "listing-2": {"status": "sold"}})
        refresh_region(url)
        expected_sources = read_sources(url, "listings")

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        files = {index: cluster.directory / f"{index}.ndjson" for index in INDEXES}
        run_parallel(lambda index: run_export(url, backup_directory, index, files[index]).check_returncode(), INDEXES)
        run_reseed(url)
        results = []
        for index in INDEXES[::-1] if IS_CONTROL else INDEXES:
            results.append(run_load(url, index, files[index]))
            if "--leader-change" in sys.argv:
                leader = wait_until(cluster.get_leader, 30)
                cluster.run_local("stop", leader)
                cluster.run_local("start", leader)
                wait_for_green_but_for_hold(url, 60)
        refresh_region(url)
        actual_sources = read_sources(url, "listings")
        if actual_sources == expected_sources and not any(result.returncode for result in results):
            return []
        return [
            f"through the alias, the deleted listing-1 is {actual_sources.get('listing-1')} and the sold listing-2 is "
            f"{actual_sources.get('listing-2')}; the last load had {describe_result(results[-1])}"
        ]


run_reproduction(reproduce)
