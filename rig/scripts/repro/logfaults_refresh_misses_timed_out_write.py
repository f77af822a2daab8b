"""A `_refresh` sent after a write's timeout shows the write as not saved, and the write becomes visible afterwards.

Promise WR-04: a write that got 503 is sequenced before its timeout ends or never, and a `_refresh` sent `timeout` after
that response reveals its outcome. The leader answers a refresh with the last position that it has appended to Raft, which
omits the writes that it has sequenced but not yet compressed.

Each trial sends a write with timeout=100ms, pauses the leader for about 250 ms (less than an election timeout), waits
for the 503 and another 120 ms, refreshes, and reads the document twice. Expected: both reads agree.
With --control, the leader resumes 300 ms before the refresh is sent, so it has appended the write by then.
"""

import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from homelog_support import INDEX, create_index, print_step, require_condition, wait_for_green, wait_for_leader

WRITE_TIMEOUT_MS = 100
MAX_TRIAL_COUNT = 60
MAX_DURATION_SECONDS = 60


def get_version(url: str, document_id: str) -> int:
    """Returns the visible version of document_id, or 0 if the document is absent."""
    response = send_request("GET", f"{url}/{INDEX}/_doc/{document_id}?_source=false")
    require_condition(response.status in (200, 404), f"cannot read document_id={document_id}: {response.body}")
    return response.body.get("_version", 0)


def run_trial(cluster: Cluster, document_id: str, pause_delay_seconds: float) -> str:
    """Returns `confirmed`, `refresh_failed`, `not_saved`, `revealed` or `missed`."""
    leader = wait_for_leader(cluster)
    leader_pid = cluster.get_pid(leader)
    # The gateways are on us-east-2 and us-east-3. The client's gateway must not be in the paused process.
    url = cluster.get_url(gateway_index=int(leader != "us-east-3"))
    body = json.dumps({"price": 1, "payload": os.urandom(100_000).hex()})
    with ThreadPoolExecutor(1) as executor:
        write_url = f"{url}/{INDEX}/_doc/{document_id}?timeout={WRITE_TIMEOUT_MS}ms"
        write = executor.submit(send_request, "PUT", write_url, body)
        time.sleep(pause_delay_seconds)
        os.kill(leader_pid, signal.SIGSTOP)
        try:
            if write.result().status != 503:
                return "confirmed"
            time.sleep(1.2 * WRITE_TIMEOUT_MS / 1000)
            if IS_CONTROL:
                os.kill(leader_pid, signal.SIGCONT)
                time.sleep(0.3)
            refresh = executor.submit(send_request, "POST", f"{url}/{INDEX}/_refresh")
            time.sleep(0.02)
        finally:
            os.kill(leader_pid, signal.SIGCONT)
        if refresh.result().status != 200:
            return "refresh_failed"
    if get_version(url, document_id):
        return "revealed"
    time.sleep(0.3)
    return "missed" if get_version(url, document_id) else "not_saved"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        create_index(cluster.get_url(), replica_count=2)
        wait_for_green(cluster)
        outcomes = []
        pause_delay_seconds = 0.008
        deadline = time.monotonic() + MAX_DURATION_SECONDS
        while len(outcomes) < MAX_TRIAL_COUNT and time.monotonic() < deadline:
            outcomes.append(
                run_trial(cluster, f"trial-{len(outcomes)}", pause_delay_seconds * random.uniform(0.9, 1.1))
            )
            # Converges on the delay at which the pause falls between the write's sequencing and its append.
            pause_delay_seconds *= {"not_saved": 1.2, "revealed": 0.9, "confirmed": 0.8}.get(outcomes[-1], 1)
            time.sleep(0.3)
        print_step(f"outcomes: { {outcome: outcomes.count(outcome) for outcome in set(outcomes)} }")
        missed_count = outcomes.count("missed")
        require_condition(missed_count or "revealed" in outcomes, "no write that got 503 was saved")
        message = (
            f"{missed_count} of {len(outcomes)} writes got 503, were absent after a later _refresh, and then appeared"
        )
        return [message] if missed_count else []


run_reproduction(reproduce)
