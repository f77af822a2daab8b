"""A node whose transport thread is blocked keeps its roles, because its heartbeats have another thread (BR-02, FT-11).

A debugger suspends one thread of the leader, as a deadlock would. Expected: within 10 s, a write through another gateway is
saved and visible. --control-lane suspends the thread of the heartbeats instead, and --relay that of a source relay that does not
lead. --thread=NAME suspends one of the leader's event loops, such as home-sequencer. The control suspends nothing.
"""

import os
import re
import socket
import struct
import sys
import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import create_index
from partition_support import ALL_ROLES, REGION_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

TRANSPORT_PATTERN = rb"transport-control-.*" if "--control-lane" in sys.argv else rb"transport-\d.*"
THREAD_NAMES = [option.removeprefix("--thread=").encode() for option in sys.argv if option.startswith("--thread=")]
THREAD_PATTERN = b"|".join(THREAD_NAMES) or TRANSPORT_PATTERN
RECOVERY_TIMEOUT = 10
ALL_THREADS, THREAD_NAME, SUSPEND_THREAD = (1, 4), (11, 1), (11, 2)


def send_command(debugger: socket.socket, command: tuple[int, int], body: bytes = b"") -> bytes:
    """Returns the body of the reply to one JDWP command."""
    debugger.sendall(struct.pack(">IIBBB", 11 + len(body), 1, 0, *command) + body)
    length, _, _, _ = struct.unpack(">IIBH", debugger.recv(11, socket.MSG_WAITALL))
    return debugger.recv(length - 11, socket.MSG_WAITALL)


def suspend_threads(debugger: socket.socket) -> None:
    """The threads that match THREAD_PATTERN resume when debugger closes."""
    debugger.sendall(b"JDWP-Handshake")
    debugger.recv(14, socket.MSG_WAITALL)
    thread_ids = [
        thread_id
        for (thread_id,) in struct.iter_unpack("8s", send_command(debugger, ALL_THREADS)[4:])
        if re.fullmatch(THREAD_PATTERN, send_command(debugger, THREAD_NAME, thread_id)[4:])
    ]
    if not thread_ids:
        raise RuntimeError(f"no thread matches {THREAD_PATTERN!r}")
    for thread_id in [] if IS_CONTROL else thread_ids:
        send_command(debugger, SUSPEND_THREAD, thread_id)


def reproduce() -> list[str]:
    os.environ["TIDEMARK_JAVA_OPTS"] = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0"
    is_relay = "--relay" in sys.argv
    separate_nodes = {**create_nodes("east", "log", prefix="log"), **create_nodes("east", REGION_ROLES)}
    with PartitionedCluster(separate_nodes if is_relay else create_nodes("east", ALL_ROLES)) as cluster:
        create_index(cluster.get_url("east-1"), "listings", 3)
        cluster.wait_for_green()
        node = cluster.find_source_relay("east") if is_relay else cluster.wait_for_leader()
        url = cluster.get_url(next(gateway for gateway in cluster.list_nodes("gateway") if gateway != node))
        port = int(re.findall(r"dt_socket at address: (\d+)", cluster.read_log(node))[-1])

        def write_document() -> bool:
            response = send_request("POST", f"{url}/listings/_doc?refresh=true&timeout=2s", {"price": 1}, timeout=3)
            return (
                response.status == 201
                and send_request("GET", f"{url}/listings/_doc/{response.body['_id']}", timeout=3).status == 200
            )

        with socket.create_connection(("127.0.0.1", port)) as debugger:
            suspend_threads(debugger)
            start = time.monotonic()
            if not wait_until(write_document, RECOVERY_TIMEOUT):
                return [f"no write became visible for {RECOVERY_TIMEOUT} s while a thread of {node} was blocked"]
            print(f"a write was visible after {time.monotonic() - start:.1f} s")
            failure_count = 0
            for _ in range(12):
                time.sleep(1)
                failure_count += not write_document()
        cluster.wait_for_green()
        return [f"{failure_count} of 12 later writes failed"] if failure_count else []


enter_network_namespace()
run_reproduction(reproduce)
