"""FT-17, FT-16, BR-06: a majority of relays that returns after 35 s, without a reboot, answers no read.

us-west is cut off. Its three nodes are killed, and two are started 35 s later, with their disks and acknowledgement marker files.
Expected: reads resume within seconds. With --connected, the region is not cut off. --control restarts the nodes at once.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import create_index, get_reason, require_status, wait_for_green

DOWNTIME_SECONDS = 35
MAX_RECOVERY_SECONDS = 20
OBSERVATION_SECONDS = 60


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url("us-west", 1)
        create_index(url, "listings")
        require_status(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", {"price": 1}), 201)
        wait_for_green(url)
        time.sleep(2)
        if "--connected" not in sys.argv:
            cluster.run_local("cut", "us-west")
        for number in (1, 2, 3):
            cluster.run_local("kill", f"us-west-{number}")
        time.sleep(0 if IS_CONTROL else DOWNTIME_SECONDS)
        for number in (2, 3):
            cluster.run_local("start", f"us-west-{number}")
        start_time = time.monotonic()
        if not wait_until(lambda: send_request("GET", f"{url}/listings/_doc/1").status == 200, OBSERVATION_SECONDS):
            reason = get_reason(send_request("GET", f"{url}/listings/_doc/1"))
            return [f"no read succeeded for {OBSERVATION_SECONDS} s after two of three nodes returned: {reason}"]
        recovery_seconds = time.monotonic() - start_time
        summary = f"the first read succeeded {recovery_seconds:.1f} s after two of three nodes returned"
        print(summary)
        return [summary] if recovery_seconds > MAX_RECOVERY_SECONDS else []


run_reproduction(reproduce)
