"""WR-01, HD-12: after `restore --home`, the cut-off old home confirms an update that its export cannot recover.

Both homes run. The old one marks a listing as sold, and the new one increments the listing's counter.
Expected: one of the two writes is refused, or the listing has both after the load of the old leader's export.
With --control, the increment goes to another listing.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_recovery_support import (
    export_log_node,
    read_current_sources,
    recover_in_us_west,
    restore_in_us_west,
    wait_for_fence,
)
from operator_support import (
    create_backup,
    create_index,
    log_step,
    refresh_region,
    run_load,
    wait_for_leader,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "30ms") as cluster:
        old_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings")
        expected = {name: {"status": "open", "views": 0} for name in ("a", "b")}
        write_bulk(old_url, "listings", expected)
        backup_directory = create_backup(cluster)
        write_bulk(old_url, "listings", expected)
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        old_leader = wait_for_leader(old_url)
        restore_in_us_west(cluster, backup_directory)
        recover_in_us_west(cluster, backup_directory)

        viewed_id = "b" if IS_CONTROL else "a"
        increment = send_request(
            "POST", f"{url}/listings/_update/{viewed_id}", {"script": {"source": "ctx._source.views++"}}
        )
        sale = send_request("POST", f"{old_url}/listings/_update/a?timeout=10s", {"doc": {"status": "sold"}})
        log_step(f"the new home answers {increment.status}, and then the old home {sale.status}")
        expected[viewed_id]["views"] += increment.status == 200
        expected["a"]["status"] = "sold" if sale.status == 200 else "open"

        cluster.run_local("heal")
        wait_for_fence(cluster, [old_leader])
        cluster.run_local("stop", old_leader)
        export_file = cluster.directory / "late.ndjson"
        export_log_node(cluster, url, old_leader, "listings", export_file).check_returncode()
        run_load(url, "listings", export_file)
        actual = read_current_sources(url, "listings")
        return [] if actual == expected else [f"after the load the index has {actual}, expected {expected}"]


run_reproduction(reproduce)
