"""FT-05, FT-18: a bad sector in a Raft segment that the store already includes keeps home without a leader.

One log node is dead, and another restarts with 4 KiB of its oldest segment unreadable. Needs gcc.
With --two-disks, no node is dead: all restart, and two have such a sector, in different segments.
With --control, the same bytes are readable but overwritten, and the node deletes the segment.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction
from homelog_support import create_index, describe_response, is_saved, load_documents, wait_for_saved_write
from raftsync_support import enable_disk_faults

NODES = ["us-east-1", "us-east-2", "us-east-3"]
SECTOR_BYTES = 4096
HAS_TWO_DISKS = "--two-disks" in sys.argv


def reproduce() -> list[str]:
    with enable_disk_faults() as faults, Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster:
        url = cluster.get_url()
        create_index(url)
        load_documents(url, "listing", 10_000, 4000)
        time.sleep(3)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda node: cluster.run_local("kill", node), NODES))
            for position, node in enumerate(NODES[1:] if HAS_TWO_DISKS else NODES[2:]):
                segments = (cluster.directory / "data" / node).rglob("log_[0-9]*-*")
                segments = [path for path in segments if path.stat().st_size > 4 * SECTOR_BYTES]
                segment = sorted(segments, key=lambda path: int(re.findall(r"\d+", path.name)[0]))[position]
                print(f"damaging {segment.name}, one of {len(segments)} closed segments of {node}")
                if IS_CONTROL:
                    with segment.open("r+b") as file:
                        file.seek(SECTOR_BYTES)
                        file.write(b"x" * SECTOR_BYTES)
                else:
                    faults.fail_reads(segment, SECTOR_BYTES, 2 * SECTOR_BYTES)
            list(executor.map(lambda node: cluster.run_local("start", node), NODES if HAS_TWO_DISKS else NODES[1:]))
        response = wait_for_saved_write([url], 40)
        failures = [line for line in cluster.read_log(NODES[2]).splitlines() if segment.name in line]
        print(len(failures), failures[-1:])
        return [] if is_saved(response) else [f"no write is saved after 40 s: {describe_response(response)}"]


run_reproduction(reproduce)
