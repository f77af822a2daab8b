"""WR-05, FT-02, FT-10: while a region reaches home through another region, a leader failure fails its writes.

The link between eu and us-east is cut, so eu's writes pass through us-west. The leader is then killed (with --pause:
paused). Expected: every write is resent to the new leader and succeeds, as on a direct link. --control omits the cut.
"""

import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import (
    PeriodicRequests,
    create_index,
    get_reason,
    get_region_status,
    require_condition,
    send_signal,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 3) as cluster:
        create_index(cluster.get_url(), "listings")
        url, leader = cluster.get_url("eu"), cluster.get_leader()
        if not IS_CONTROL:
            cluster.run_local("cut", "eu", "us-east")
            require_condition(lambda: get_region_status(cluster, "eu").get("parent") == "us-west", 30, "parent us-west")
            time.sleep(4)
        with PeriodicRequests(
            lambda i: send_request("PUT", f"{url}/listings/_doc/{i}", {"price": i}, timeout=45), 0.02
        ) as writes:
            time.sleep(3)
            send_signal(cluster, leader, signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
            fault_time = time.monotonic()
            time.sleep(8)
        failures = [sample for sample in writes.samples if sample.response.status != 201]
        later_ends = [
            sample.end for sample in writes.samples if sample.start > fault_time and sample.response.status == 201
        ]
        print(
            f"{len(writes.samples)} writes; the new leader acknowledged one {min(later_ends) - fault_time:.1f} s after the fault"
        )
        if not failures:
            return []
        first = failures[0]
        return [
            f"{len(failures)} writes, sent {first.start - fault_time:+.2f} to {failures[-1].start - fault_time:+.2f} s from the "
            f"fault, got {first.response.status} after {first.end - first.start:.0f} s: {get_reason(first.response)}"
        ]


run_reproduction(reproduce)
