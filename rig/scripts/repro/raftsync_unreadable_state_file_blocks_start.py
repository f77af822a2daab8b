"""FT-05: one bad sector in a small file that a node can rebuild ends that node at every start.

Usage: raftsync_unreadable_state_file_blocks_start.py [PATTERN...], relative to the data directory. Needs gcc.
With --control, the file is readable but overwritten, and the node rebuilds it.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from homelog_support import count_recoveries, create_index, is_green, is_running, load_documents
from raftsync_support import enable_disk_faults

NODE = "us-east-1"
PATTERNS = ["log/channel/*.index", "relay/log/*.index", "relay/read-point/register", "node.topology"]


def reproduce() -> list[str]:
    violations = []
    with enable_disk_faults() as faults, Cluster("--regions", 1, "--set", "channel.retention_bytes=64mb") as cluster:
        url = cluster.get_url()
        create_index(url)
        load_documents(url, "listing", 6000, 4000)
        for pattern in [argument for argument in sys.argv[1:] if not argument.startswith("--")] or PATTERNS:
            cluster.run_local("kill", NODE, check=False)
            path = min((cluster.directory / "data" / NODE).glob(pattern))
            if IS_CONTROL:
                path.write_bytes(b"x" * path.stat().st_size)
            else:
                faults.fail_reads(path, 0, 4096)
            recovery_count = count_recoveries(cluster, NODE)
            cluster.run_local("start", NODE, check=False)
            wait_until(
                lambda: not is_running(cluster, NODE)
                or (count_recoveries(cluster, NODE) > recovery_count and is_green(url)),
                60,
            )
            if not (is_running(cluster, NODE) and wait_until(lambda: is_green(url), 10)):
                violations.append(f"{pattern=}: {NODE} does not recover: {cluster.read_log(NODE).splitlines()[-1]}")
            faults.clear_rules()
    return violations


run_reproduction(reproduce)
