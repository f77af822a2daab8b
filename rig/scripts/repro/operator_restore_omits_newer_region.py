"""`restore --home` into an emptied region, while only a region that joined after the backup has the later writes.

Expected: the write hold lasts, or `recover` exits with 1, until the write that eu serves is at home. The steps that
`recover` then names save it.
With --control, us-west keeps its data. TIDEMARK_FIRST_PORT selects the ports.
"""

from harness import IS_CONTROL, run_cli, run_reproduction, send_request
from operator_recovery_support import read_current_sources, restore_in_us_west, run_recover
from operator_restore_support import create_cluster
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_health,
    kill_nodes,
    log_step,
    refresh_region,
    run_load,
    run_membership_command,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)


def reproduce() -> list[str]:
    with create_cluster(2, "--set", "timer_scale=5") as cluster:
        old_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings", {"number_of_shards": 1})
        write_bulk(old_url, "listings", {"a": {"price": 1}})
        backup_directory = create_backup(cluster)
        cluster.run_local("add-region", "eu")
        run_membership_command(cluster, "add-region", "eu")
        newer_url = cluster.get_url("eu")
        wait_for_green(newer_url)
        write_bulk(old_url, "listings", {"b": {"price": 2}})
        refresh_region(newer_url)
        refresh_region(url)
        kill_nodes(cluster, LOG_NODES)
        if not IS_CONTROL:
            west_nodes = ["us-west-1", "us-west-2", "us-west-3"]
            kill_nodes(cluster, west_nodes)
            start_nodes(cluster, west_nodes, "--wipe")
        restore_in_us_west(cluster, backup_directory)
        wait_for_leader(url)
        result = run_recover(cluster, url, backup_directory)
        print(result.stdout, result.stderr)
        write_status = send_request("PUT", f"{url}/listings/_doc/c?timeout=10s", {"price": 3}).status
        statuses = [send_request("GET", f"{target}/listings/_doc/b").status for target in (url, newer_url)]
        log_step(f"a write gets {write_status}; GET of b in us-west and eu: {statuses}; {get_health(newer_url)}")
        if result.returncode == 0 and write_status == 201 and statuses[0] != 200:
            return ["recover exited with 0 and ended the hold without the saved document b, which eu has"]
        if write_status == 429:
            export_file = cluster.directory / "listings.ndjson"
            run_cli("export", "--url", newer_url, "--backup", backup_directory, "--index=listings", "--to", export_file)
            run_load(url, "listings", export_file)
            write_status = send_request("PUT", f"{url}/listings/_doc/c?timeout=10s", {"price": 3}).status
        ids = sorted(read_current_sources(url, "listings"))
        return [] if ids == ["a", "b", "c"] else [f"a write gets {write_status}, and us-west has the ids {ids}"]


run_reproduction(reproduce)
