"""WR-05: a write gets 503 at a change of leader if the next leader has restarted since the write was sent.

A remote gateway is paused while its write waits at a paused leader. Meanwhile the log nodes are restarted one at a time.
Expected: the gateway sends the write again, and it is saved. With --wipe, each node is emptied, and copies a
checkpoint. With --control, only the leader is restarted.

With --evicted, only the leader is restarted too, but later writes have first produced more receipts than a log node keeps.
With --evicted --restarted, every log node is restarted after those writes.
"""

import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import list_nodes, require_status, send_signal
from homelog_support import (
    INDEX,
    create_index,
    describe_response,
    list_log_nodes,
    load_documents,
    require_condition,
    start_and_await_recovery,
    wait_for_leader,
)

IS_WIPE, IS_EVICTED = "--wipe" in sys.argv, "--evicted" in sys.argv
RESTARTS_ALL_NODES = not IS_CONTROL and (not IS_EVICTED or "--restarted" in sys.argv)


def evict_receipts(url: str) -> None:
    """Writes over 16 MiB of receipts. That of a conflict quotes the id."""
    conflicts = (json.dumps({"create": {"_id": "x" * 500}}) + "\n{}\n") * 1_000
    for _ in range(40):
        require_status(send_request("POST", f"{url}/{INDEX}/_bulk", conflicts + '{"index":{}}\n{}\n'), 200)


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "800ms", "--set", "raft.retention_bytes=1mb") as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        gateway = list_nodes(cluster, "us-west", "gateway")[0]
        create_index(home_url)
        load_documents(home_url, "listing", 4_000)
        require_status(send_request("PUT", f"{url}/{INDEX}/_doc/first", {"price": 1}), 201)
        require_condition(
            wait_until(lambda: send_request("GET", f"{home_url}/{INDEX}/_doc/first").status == 200, 30), "no read works"
        )
        leader = wait_for_leader(cluster)
        with ThreadPoolExecutor() as executor:
            send_signal(cluster, leader, signal.SIGSTOP)
            write = executor.submit(send_request, "PUT", f"{url}/{INDEX}/_create/1?timeout=240s", {"price": 1}, 250)
            time.sleep(0.3)
            send_signal(cluster, gateway, signal.SIGSTOP)
            try:
                cluster.run_local("kill", leader)
                start_and_await_recovery(cluster, leader)
                if IS_EVICTED:
                    evict_receipts(home_url)
                for node in list_log_nodes(cluster) if RESTARTS_ALL_NODES else []:
                    cluster.run_local("stop", node)
                    start_and_await_recovery(cluster, node, *["--wipe"] * IS_WIPE)
            finally:
                send_signal(cluster, gateway, signal.SIGCONT)
        response = write.result()
        print(f"the write got {describe_response(response)}")
        return [] if response.status == 201 else [f"the write failed: {describe_response(response)}"]


run_reproduction(reproduce)
