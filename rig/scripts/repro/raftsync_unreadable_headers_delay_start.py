"""FT-05: each unreadable segment header of a relay's log delays the start of its node by another 30 s. Needs gcc.

With --control, only one header is unreadable.
"""

import time

from harness import IS_CONTROL, run_reproduction, wait_until
from raftsync_support import enable_disk_faults
from upgrade_support import Deployment

SEGMENT_COUNT = 3
START_TIMEOUT_SECONDS = 75


def reproduce() -> list[str]:
    with enable_disk_faults() as faults, Deployment({"channel.retention_time": "30s"}) as deployment:
        deployment.start_nodes()
        deployment.require_green()
        node_directory = deployment.directory / "east-3"
        deployment.send_request("PUT", "/listings", {})

        def has_enough_segments() -> bool:
            deployment.send_request("POST", "/listings/_doc", {})
            return len(list(node_directory.glob("data/relay/log/*.segment"))) > SEGMENT_COUNT

        if not wait_until(has_enough_segments, 90):
            raise RuntimeError(f"the relay has at most {SEGMENT_COUNT} segments")
        deployment.stop_node("east-3")
        for segment in sorted(node_directory.glob("data/relay/log/*.segment"))[: 1 if IS_CONTROL else SEGMENT_COUNT]:
            faults.fail_reads(segment, 0, 4096)
        (node_directory / "node.log").unlink()
        start_time = time.monotonic()
        deployment.start_node("east-3")
        if not wait_until(lambda: "started with roles" in deployment.read_log("east-3"), START_TIMEOUT_SECONDS):
            return [f"the node has not started after {START_TIMEOUT_SECONDS} s"]
        print(f"the node has started after {time.monotonic() - start_time:.0f} s")
        deployment.require_green()
        return []


run_reproduction(reproduce)
