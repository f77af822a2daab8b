"""BR-06: if every copy of a shard has a full disk, reads get 503, although the last state is intact.

Needs permission to mount a tmpfs of 32 MB, which holds the index directories of us-west. Expected: reads are answered,
at an older watermark. --control does not fill the tmpfs. With --other-index, a second index has a copy on a node whose
disk is not full.
"""

import contextlib
import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_index,
    find_longest_outage,
    list_nodes,
    list_replica_nodes,
    load_documents,
    wait_for_green,
    wait_for_watermark,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster, contextlib.ExitStack() as cleanup:
        home_url, url, mount_point = cluster.get_url(), cluster.get_url("us-west"), cluster.directory / "disk"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mount_point], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", mount_point])
        full_nodes, has_other_index = list_nodes(cluster, "us-west", "index"), "--other-index" in sys.argv
        if has_other_index:
            create_index(url, "listings")
            wait_for_green(url)
            full_nodes = list_replica_nodes(cluster, "us-west")
        for node in full_nodes:
            cluster.run_local("stop", node)
            shutil.move(cluster.directory / "data" / node / "index", mount_point / node)
            (cluster.directory / "data" / node / "index").symlink_to(mount_point / node)
            cluster.run_local("start", node)
        if has_other_index:
            create_index(home_url, "categories", number_of_replicas=2)
        else:
            create_index(home_url, "listings")
        wait_for_watermark(url, "listings", load_documents(home_url, "listings", 100))
        wait_for_green(url)
        with (
            PeriodicRequests(lambda i: send_request("PUT", f"{home_url}/listings/_doc/{i}", {"price": i}), 0.1),
            PeriodicRequests(lambda _: send_request("GET", f"{url}/listings/_count"), 0.2) as reads,
        ):
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    (mount_point / "filler").write_bytes(bytes(32 << 20))
            time.sleep(40)
        seconds, reason = find_longest_outage(reads.samples)
        failure_count = sum(read.response.status != 200 for read in reads.samples)
        return (
            [f"{failure_count} of {len(reads.samples)} reads failed, for up to {seconds:.0f} s in a row: {reason}"]
            if reason
            else []
        )


run_reproduction(reproduce)
