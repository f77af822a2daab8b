"""OP-03, OP-07: after a restore, `_seq_no` and the watermark are far below those of the lost writes.

An ordinary restart of the log nodes after the backup moves the positions to the wall clock (1.8e15). `restore` adds
only 1e12 to the backup's position, and the restored home skips no further once every region follows it. That is so
whenever the regions start empty, as in "Move home to another region". The `_seq_no` of the lost write must then get 412
as a `min_watermark` because the history lacks it, at a higher watermark. With --control, no restart follows the backup.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from jump_support import restart_home_under_writes
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    restore_node,
    run_parallel,
    start_nodes,
    wait_for_green,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "listings")
        write_bulk(url, "listings", {"earlier": {"price": 1}})
        backup_directory = create_backup(cluster)
        if not IS_CONTROL:
            restart_home_under_writes(cluster)
        lost_seq_no = write_bulk(url, "listings", {"lost": {"price": 1}})[0]["_seq_no"]

        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.rmtree(cluster.directory / "data" / node)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--skip-exports"), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        wait_for_green(url)
        time.sleep(2)

        violations = []
        seq_no = write_bulk(url, "listings", {"new": {"price": 1}})[0]["_seq_no"]
        if seq_no <= lost_seq_no:
            violations.append(f"the first write after the restore has _seq_no {seq_no}, expected above {lost_seq_no}")
        refresh_region(url)
        response = send_request("GET", f"{url}/listings/_doc/new?min_watermark={lost_seq_no}")
        if response.status != 412 or "lacks the write" not in response.body["error"]["reason"]:
            violations.append(f"min_watermark={lost_seq_no} of a lost write got {response.status}: {response.body}")
        if int(response.headers["x-tidemark-watermark"]) <= lost_seq_no:
            violations.append(f"the watermark is {response.headers['x-tidemark-watermark']}, below {lost_seq_no}")
        if (status := send_request("GET", f"{url}/listings/_doc/new?min_watermark={seq_no}").status) != 200:
            violations.append(f"min_watermark={seq_no} of the new write got {status}, expected 200")
        return violations


run_reproduction(reproduce)
