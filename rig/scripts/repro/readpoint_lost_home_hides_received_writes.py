#!/usr/bin/env python3
"""BR-02: a region that loses home never shows the saved writes that it has received since the last tick.

Just after another write, one bulk deletes a sold listing and saves 40 kB of random data, by which `relay_wan_bytes_total`
proves its arrival in us-west. Home's nodes stop 20 ms after the response, and are killed. An attempt is repeated if the
bulk has not arrived, or if it is searchable, as it is after a tick. `tick_interval` has its default.
Expected: us-west stops returning the listing within 3 s. Got: it still does after 15 s.
--control stops home 400 ms after the response.
"""

import base64
import os
import re
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from writes_support import Index, create_cluster, require_success

RANDOM_BYTE_COUNT = 40_000
MIN_RECEIVED_BYTE_COUNT = 35_000
ATTEMPT_COUNT = 3 if IS_CONTROL else 10
STOP_DELAY_SECONDS = 0.4 if IS_CONTROL else 0.02
OBSERVATION_SECONDS = 15


def read_wan_bytes(cluster: Cluster) -> float:
    """Returns the highest relay_wan_bytes_total of us-west's nodes."""
    url = cluster.get_url("us-west")
    texts = [require_success(send_request("GET", f"{url}/metrics?node=us-west-{number}")) for number in (1, 2, 3)]
    return max(
        sum(map(float, re.findall(r"^\w*relay_wan_bytes_total\S* (\S+)$", text, re.MULTILINE))) for text in texts
    )


def reproduce() -> list[str]:
    with create_cluster(region_count=2) as cluster:
        index = Index(cluster.get_url(), "listings", {"dynamic": False})
        remote_url = f"{cluster.get_url('us-west')}/listings"
        home_process_ids = [cluster.get_pid(f"us-east-{number}") for number in (1, 2, 3)]

        def signal_home(signal_number: signal.Signals) -> None:
            for process_id in home_process_ids:
                os.kill(process_id, signal_number)

        arrival_count = 0
        for attempt in range(ATTEMPT_COUNT):
            document_url = f"{remote_url}/_doc/sold-{attempt}"
            if not wait_until(lambda: send_request("PUT", f"{document_url}?refresh=true", {}).status in (200, 201), 60):
                raise RuntimeError("us-west saves no write within 60 s")
            time.sleep(1)
            initial_bytes = read_wan_bytes(cluster)
            photo = {"image": base64.b64encode(os.urandom(RANDOM_BYTE_COUNT)).decode()}
            # An idle home follows a write with a tick at once, and the next tick comes 100 ms later.
            require_success(index.send_write("PUT", "_doc/other", {}))
            results = index.send_bulk([{"delete": {"_id": f"sold-{attempt}"}}, {"index": {}}, photo])
            time.sleep(STOP_DELAY_SECONDS)
            signal_home(signal.SIGSTOP)
            try:
                if [result["status"] for result in results] != [200, 201]:
                    raise RuntimeError(f"expected the statuses [200, 201], got {results}")
                is_deleted = wait_until(lambda: send_request("GET", document_url).status == 404, 4)
                received_bytes = read_wan_bytes(cluster) - initial_bytes
                print(
                    f"attempt {attempt}: us-west received {received_bytes:.0f} bytes; the delete is visible: {is_deleted}"
                )
                arrival_count += received_bytes >= MIN_RECEIVED_BYTE_COUNT
                if not is_deleted and received_bytes >= MIN_RECEIVED_BYTE_COUNT:
                    signal_home(signal.SIGKILL)
                    home_process_ids.clear()
                    time.sleep(OBSERVATION_SECONDS - 4)
                    response = send_request("GET", document_url)
                    return [
                        f"{OBSERVATION_SECONDS} s after the delete with _seq_no {results[0]['_seq_no']}, us-west answers"
                        f" {response.status}: {response.body}"
                    ]
            finally:
                signal_home(signal.SIGCONT)
        if not arrival_count:
            raise RuntimeError(f"none of {ATTEMPT_COUNT} bulks has reached us-west")
        return []


run_reproduction(reproduce)
