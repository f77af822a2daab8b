"""I5: a region that was behind the backup and has lost power answers 503 for the whole write hold, although its disks are intact.

us-west loses power. Home takes a backup, is restored from it, and holds writes. us-west starts again.
Expected: it answers from its old watermark (docs/backup.md#the-write-hold). With --control, it starts while it is
cut off, and is reconnected once it answers.
"""

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from library_support import delete_ack_marker
from operator_restore_support import create_cluster
from operator_support import (
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    restore_home,
    start_nodes,
    write_bulk,
)

NODES = ["us-west-1", "us-west-2", "us-west-3"]


def reproduce() -> list[str]:
    with create_cluster(2) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings", {"number_of_shards": 1})
        write_bulk(home_url, "listings", {"a": {"price": 1}})
        refresh_region(url)
        kill_nodes(cluster, NODES)
        for node in NODES:
            delete_ack_marker(cluster, node)
        write_bulk(home_url, "listings", {"b": {"price": 1}})
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"c": {"price": 1}})
        refresh_region(home_url)
        restore_home(cluster, backup_directory)
        if IS_CONTROL:
            cluster.run_local("cut", "us-west")
        start_nodes(cluster, NODES)

        def is_serving() -> bool:
            return send_request("GET", f"{url}/listings/_doc/a").status == 200

        if IS_CONTROL:
            wait_until(is_serving, 45, 1)
            cluster.run_local("heal")
            wait_until(lambda: not is_serving(), 10, 1)
        if wait_until(is_serving, 45, 1):
            return []
        response = send_request("GET", f"{url}/listings/_doc/a")
        return [f"45 s after its start, us-west answers {response.status}: {response.body}"]


run_reproduction(reproduce)
