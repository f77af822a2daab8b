"""RB-05, OP-06: a re-seed switches every region to a canary's layout, which only one region was released to.

The backup is taken during a rebuild with `cutover: manual` and `keep_previous`. After the re-seed, the region that was never
released answers with the new analyzer, and a rollback is refused. With --control, no region is released before the backup.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_backup,
    create_index,
    is_refused_by_hold,
    refresh_region,
    require_success,
    restore_home,
    resume_writes,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", mappings={"properties": {"title": {"type": "text"}}})
        write_bulk(url, "listings", {f"listing-{number}": {"title": "Brass Lamp"} for number in range(100)})
        require_success(
            "POST",
            f"{url}/listings/_rebuild",
            {
                "mappings": {"properties": {"title": {"type": "text", "analyzer": "whitespace"}}},
                "cutover": "manual",
                "keep_previous": "1h",
            },
        )
        if not IS_CONTROL:
            require_success("POST", f"{url}/listings/_rebuild/_cutover?region=us-west")

        def get_rebuild_states() -> list[str]:
            regions = require_success("GET", f"{url}/listings/_rebuild").body["regions"]
            return [regions[region]["state"] for region in ("us-east", "us-west")]

        def count_matches() -> int:
            return require_success("POST", f"{url}/listings/_count", {"query": {"match": {"title": "lamp"}}}).body[
                "count"
            ]

        if not wait_until(lambda: get_rebuild_states() == ["ready", "ready" if IS_CONTROL else "active"], 120):
            raise RuntimeError(f"unexpected rebuild states {get_rebuild_states()}")
        expected_count = count_matches()
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {"later": {"title": "Chair"}})
        refresh_region(cluster.get_url("us-west"))
        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-west"):
            raise RuntimeError("us-west reports no history mismatch")
        run_reseed(url)
        if not is_refused_by_hold(held_read := send_request("GET", f"{url}/listings/_count")):
            return [f"during the hold, a count gets {held_read.status} after the re-seed: {held_read.body}"]
        resume_writes(url)
        actual_count = count_matches()
        if actual_count == expected_count:
            return []
        rollback = send_request("POST", f"{url}/listings/_rebuild/_rollback")
        return [
            f"us-east was never released, but has the canary's analyzer after the re-seed: [lamp] matches {actual_count} "
            f"documents, expected {expected_count}; a rollback gets {rollback.status}"
        ]


run_reproduction(reproduce)
