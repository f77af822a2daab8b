"""BR-06, FT-16, FT-18: one dead node and one reboot stop a group whose majority has intact disks.

A reboot is modelled as SIGKILL and the deletion of the node's acknowledgement marker directory. Case 1: relays of a cut-off region;
reads must resume. Case 2: log nodes; writes must resume. --control keeps the acknowledgement marker.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import create_index, get_reason, get_ack_marker_directory, require_status, wait_for_green

RECOVERY_TIMEOUT = 20


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, url = cluster.get_url("us-east", 1), cluster.get_url("us-west", 1)
        create_index(home_url, "listings")
        require_status(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", {"price": 1}), 201)
        wait_for_green(url)
        time.sleep(2)
        cluster.run_local("cut", "us-west")
        for region in ("us-west", "us-east"):
            cluster.run_local("kill", f"{region}-1")
            cluster.run_local("kill", f"{region}-2")
            if not IS_CONTROL:
                shutil.rmtree(get_ack_marker_directory(cluster.directory, f"{region}-2"))
            cluster.run_local("start", f"{region}-2")
        probes = {
            "read in the cut-off region": lambda: send_request("GET", f"{url}/listings/_doc/1"),
            "write at home": lambda: send_request("PUT", f"{home_url}/listings/_doc/1?timeout=2s", {"price": 2}),
        }
        return [
            f"no {name} succeeded for {RECOVERY_TIMEOUT} s with two of three nodes up: {get_reason(send_probe())}"
            for name, send_probe in probes.items()
            if not wait_until(lambda: send_probe().status == 200, RECOVERY_TIMEOUT)
        ]


run_reproduction(reproduce)
