"""FT-07: an index node whose disk hangs makes every relay of its region keep its log without a bound.

Needs root, for an ext4 loop file and fsfreeze. Expected: as for a dead node, the relays return to channel.retention_bytes
after a minute. The control kills the node instead.
"""

import contextlib
import os
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from region_support import create_index, mount_volume, require_condition, run_command, wait_for_green, write_documents

NODE = "us-east-1"
RETENTION_TIMEOUT = 110


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--set", "channel.retention_bytes=1mb") as cluster, contextlib.ExitStack() as cleanup:
        url, log_directory = cluster.get_url(), cluster.directory / "data/us-east-2/relay/log"
        mount_point = cleanup.enter_context(mount_volume(cluster, NODE, "index", 256, "ext4"))
        create_index(url, "listings", replica_count=2)
        require_condition(wait_for_green(url), "the region is green")
        require_condition(os.path.ismount(mount_point), f"{mount_point} is a mount point")
        if IS_CONTROL:
            cluster.run_local("kill", NODE)
        else:
            run_command("fsfreeze", "--freeze", mount_point)
            cleanup.callback(run_command, "fsfreeze", "--unfreeze", mount_point)
        write_documents(url, "listings", range(3000))
        segment = max(log_directory.glob("*.segment"))
        deadline = time.monotonic() + RETENTION_TIMEOUT
        while segment.exists() and time.monotonic() < deadline:
            write_documents(url, "listings", range(200))
            time.sleep(1)
        if not segment.exists():
            return []
        size_mb = sum(path.stat().st_size for path in log_directory.glob("*.segment")) >> 20
        return [f"after {RETENTION_TIMEOUT} s, a relay keeps {size_mb} MB of log with a retention of 1 MB"]


run_reproduction(reproduce)
