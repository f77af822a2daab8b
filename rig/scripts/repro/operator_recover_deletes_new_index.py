"""Bug 780: given a backup of the recovered home, `recover` deletes an index that was created there.

Expected: it deletes only the index whose deletion home has lost. With --control it gets the backup that was restored.
"""

from harness import IS_CONTROL, Cluster, run_cli, run_reproduction, send_request
from operator_support import (
    create_backup,
    create_index,
    describe_result,
    log_step,
    refresh_region,
    require_success,
    restore_home,
    write_bulk,
)

EXPECTED_STATUSES = {"listings/_doc/late": 200, "obsolete/_count": 404, "created/_count": 200}


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"number_of_shards": 1})
        create_index(url, "obsolete", {"number_of_shards": 1})
        backup_directory = create_backup(cluster)
        require_success("DELETE", f"{url}/obsolete")
        write_bulk(url, "listings", {"late": {"price": 1}})
        refresh_region(url)
        restore_home(cluster, backup_directory)
        require_success("PUT", f"{url}/created?timeout=3s", {"settings": {"number_of_shards": 1}})
        if not IS_CONTROL:
            backup_directory = create_backup(cluster, "later-backup")
        result = run_cli("recover", "--url", url, "--backup", backup_directory, "--to", cluster.directory)
        log_step(describe_result(result))
        refresh_region(url)
        statuses = {path: send_request("GET", f"{url}/{path}").status for path in EXPECTED_STATUSES}
        return [] if statuses == EXPECTED_STATUSES else [f"got {statuses}, expected {EXPECTED_STATUSES}"]


run_reproduction(reproduce)
