"""BR-03, BR-04, BR-05, FT-04: a relay that returns to an earlier machine lowers its region's watermark.

A machine is modelled as a data directory and an acknowledgement marker directory. us-west-1 moves to a new machine while us-west-3 is
paused. Later the region is cut off, us-west-2 dies, us-west-3 resumes, and us-west-1 returns to its first machine.
Expected: 503, or a watermark at or above the last one. --control reboots the first machine, which deletes its acknowledgement marker.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import (
    create_index,
    get_ack_marker_directory,
    require_status,
    send_signal,
    wait_for_green,
    wait_for_watermark,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, url_2, url_3 = cluster.get_url(), cluster.get_url("us-west", 0), cluster.get_url("us-west", 1)
        create_index(home_url, "listings", number_of_replicas=2)
        require_status(send_request("PUT", f"{url_2}/listings/_doc/sold?refresh=true", {"price": 1}), 201)
        wait_for_green(url_2)
        time.sleep(2)

        send_signal(cluster, "us-west-3", signal.SIGSTOP)
        cluster.run_local("kill", "us-west-1")
        machine = {
            cluster.directory / "data/us-west-1": cluster.directory / "first-disk",
            get_ack_marker_directory(cluster.directory, "us-west-1"): cluster.directory / "first-ack-marker",
        }
        for path, saved_path in machine.items():
            shutil.move(path, saved_path)
        time.sleep(6)  # exceeds the subscriber timeout, so that no later record waits in the paused node's socket
        cluster.run_local("start", "us-west-1")
        deletion = require_status(send_request("DELETE", f"{home_url}/listings/_doc/sold"), 200)
        wait_for_watermark(url_2, "listings", deletion.body["_seq_no"])
        before = require_status(send_request("GET", f"{url_2}/listings/_doc/sold"), 404).body["_replication"][
            "watermark"
        ]

        cluster.run_local("cut", "us-west")
        cluster.run_local("kill", "us-west-1")
        cluster.run_local("kill", "us-west-2")
        for path, saved_path in machine.items():
            shutil.rmtree(path)
            if not (IS_CONTROL and saved_path.name == "first-ack-marker"):
                shutil.move(saved_path, path)
        send_signal(cluster, "us-west-3", signal.SIGCONT)
        cluster.run_local("start", "us-west-1")
        wait_until(lambda: send_request("GET", f"{url_3}/listings/_doc/sold").status in (200, 404), 20)
        response = send_request("GET", f"{url_3}/listings/_doc/sold")
        print(f"status after the return: {response.status}")
        if response.status in (200, 404) and (after := response.body["_replication"]["watermark"]) < before:
            return [
                f"the watermark decreased from {before} to {after}, and the deleted document has found={response.body['found']}"
            ]
        return []


run_reproduction(reproduce)
