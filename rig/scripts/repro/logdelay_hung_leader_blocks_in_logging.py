"""FT-07, journal/internals/log-nodes.md: a leader whose disk hangs keeps leading if its standard error is a file on that disk.

Needs permission to mount loop devices: each home node gets an ext4 image, and the leader's is frozen for 25 s.
With --control, standard error is a file on another disk.
"""

import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import PeriodicRequests, create_index, get_reason

NODES = ["us-east-1", "us-east-2", "us-east-3"]
FREEZE_SECONDS = 25


def mount_image(mount_point: Path, cleanup: contextlib.ExitStack) -> None:
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", f"{mount_point}.img", "400M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", f"{mount_point}.img", mount_point], check=True)
    cleanup.callback(subprocess.run, ["umount", mount_point])


def reproduce() -> list[str]:
    with tempfile.TemporaryDirectory() as disk_directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster("--regions", 1)
        (cluster.directory / "data").mkdir()
        (cluster.directory / "logs").mkdir()
        for node in NODES:
            mount_image(Path(disk_directory, node), cleanup)
            Path(disk_directory, node, "data").mkdir()
            (cluster.directory / "data" / node).symlink_to(Path(disk_directory, node, "data"))
            if not IS_CONTROL:
                Path(disk_directory, node, "node.log").touch()
                (cluster.directory / f"logs/{node}.log").symlink_to(Path(disk_directory, node, "node.log"))
        cleanup.enter_context(cluster)
        frozen_node = cluster.get_leader()
        url, mount_point = cluster.get_url(gateway_index=int(frozen_node == "us-east-2")), Path(
            disk_directory, frozen_node
        )
        create_index(url, "listings")
        if not os.path.ismount(mount_point):
            raise RuntimeError(f"{mount_point} is not a mount point")
        with PeriodicRequests(
            lambda i: send_request("PUT", f"{url}/listings/_doc/{i}?timeout=10s", {"price": i}), 0.1
        ) as writes:
            time.sleep(3)
            try:
                subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
                time.sleep(FREEZE_SECONDS)
                print("problems:", send_request("GET", f"{url}/_cluster/health").body.get("problems"))
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", mount_point])
            time.sleep(3)
        ends = sorted(write.end for write in writes.samples if write.response.status == 201)
        outage = max(later - earlier for earlier, later in zip(ends, ends[1:]))
        failures = [write.response for write in writes.samples if write.response.status != 201]
        print(f"longest time without an acknowledged write: {outage:.1f} s")
        if not failures:
            return []
        return [
            f"no write was acknowledged for {outage:.0f} s, and {len(failures)} got {failures[0].status}: {get_reason(failures[0])}"
        ]


run_reproduction(reproduce)
