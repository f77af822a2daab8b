"""Helpers of the history_* reproduction scripts."""

import asyncio
import base64
import getpass
import hashlib
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import uuid
from pathlib import Path
from typing import Any, Callable, NamedTuple

from harness import CLI, Cluster, Response, send_request, wait_until
from operator_support import bootstrap_home

# Outgoing loopback connections take ephemeral ports on 127.0.0.1, which could collide with fixed ports there.
SHAPED_HOST = "127.0.0.2"
JAVA_OPTIONS = "-Xms64m -Xmx512m -XX:-AlwaysPreTouch -XX:ActiveProcessorCount=3"


class Sample(NamedTuple):
    start: float
    end: float
    response: Response


def require_status(response: Response, *statuses: int) -> Response:
    if response.status not in statuses:
        raise RuntimeError(f"expected status in {statuses}, got {response.status}: {str(response.body)[:300]}")
    return response


def require_condition(condition: Callable[[], Any], timeout: float, description: str) -> Any:
    if not (result := wait_until(condition, timeout)):
        raise RuntimeError(f"timeout of {timeout} s while waiting for: {description}")
    return result


def create_index(url: str, index: str, shard_count: int = 1, **settings: Any) -> None:
    body = {
        "settings": {"number_of_shards": shard_count, **settings},
        "mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "long"}}},
    }
    require_status(send_request("PUT", f"{url}/{index}", body), 200)


def create_bulk_body(ids: range, byte_count: int) -> str:
    """Returns index operations whose sources have an unmapped, random base64 field of byte_count characters."""
    return "".join(
        f'{{"index":{{"_id":"{i}"}}}}\n{{"price":{i},"blob":"{base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()}"}}\n'
        for i in ids
    )


def load_documents(url: str, index: str, document_count: int, byte_count: int = 100) -> int:
    """Indexes the ids 0 to document_count - 1, and returns the last _seq_no."""
    batch_size = max(1, min(2000, 1_000_000 // byte_count))
    for first_id in range(0, document_count, batch_size):
        body = create_bulk_body(range(first_id, min(first_id + batch_size, document_count)), byte_count)
        response = require_status(send_request("POST", f"{url}/{index}/_bulk", body, timeout=60), 200)
        if response.body["errors"]:
            raise RuntimeError(f"bulk to {index} has errors: {json.dumps(response.body['items'][-1])[:300]}")
    return response.body["items"][-1]["index"]["_seq_no"]


def wait_for_watermark(url: str, index: str, seq_no: int, timeout: float = 60) -> None:
    require_condition(
        lambda: send_request("GET", f"{url}/{index}/_count?min_watermark={seq_no}", timeout=8).status == 200,
        timeout,
        f"watermark {seq_no} at {url}",
    )


def wait_for_green(url: str, timeout: float = 60) -> None:
    require_condition(
        lambda: send_request("GET", f"{url}/_cluster/health?wait_for_status=green&timeout=2s").status == 200,
        timeout,
        f"health green at {url}",
    )


def get_region_status(cluster: Cluster, region: str) -> dict:
    response = send_request("GET", f"{cluster.get_url()}/_replication", timeout=5)
    return response.body["regions"].get(region, {}) if response.status == 200 else {}


def get_reason(response: Response) -> str:
    error = response.body.get("error") if isinstance(response.body, dict) else None
    return str(error.get("reason") if isinstance(error, dict) else response.body)[:200]


def get_ack_marker_directory(directory: Path, node: str) -> Path:
    """Returns the node's acknowledgement marker directory under /dev/shm; a reboot deletes it."""
    cluster_id = re.search(r"cluster_id: (\S+)", (directory / "cluster.yaml").read_text()).group(1)
    digest = hashlib.md5(f"{getpass.getuser()}\n{cluster_id}\n{node}".encode()).digest()
    return Path(f"/dev/shm/tidemark-{uuid.UUID(bytes=digest, version=3)}")


def list_nodes(cluster: Cluster, region: str, role: str) -> list[str]:
    return [
        name
        for name, node in cluster.read_endpoints()["nodes"].items()
        if node["region"] == region and role in node["roles"]
    ]


def list_replica_nodes(cluster: Cluster, region: str) -> list[str]:
    """Returns the nodes of region that have files of any replica."""
    return [
        node
        for node in list_nodes(cluster, region, "index")
        if any((cluster.directory / "data" / node / "index").glob("*-*-*"))
    ]


def send_signal(cluster: Cluster, node: str, signal_number: signal.Signals) -> None:
    os.kill(cluster.get_pid(node), signal_number)


class PeriodicRequests:
    """Context manager that calls send(sequence_number) in a new thread every interval seconds, at most max_count times."""

    def __init__(self, send: Callable[[int], Response], interval: float, max_count: int = 10_000) -> None:
        self.send, self.interval, self.max_count = send, interval, max_count
        self.samples: list[Sample] = []
        self.stop = threading.Event()
        self.thread = threading.Thread(target=self.run_schedule, daemon=True)

    def run_schedule(self) -> None:
        start, threads = time.monotonic(), []
        for number in range(self.max_count):
            if self.stop.wait(max(0, start + number * self.interval - time.monotonic())):
                break
            threads.append(threading.Thread(target=self.record_sample, args=(number,), daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def record_sample(self, number: int) -> None:
        start, response = time.monotonic(), self.send(number)
        self.samples.append(Sample(start, time.monotonic(), response))

    def __enter__(self) -> "PeriodicRequests":
        self.thread.start()
        return self

    def __exit__(self, *_: Any) -> None:
        self.stop.set()
        self.thread.join()
        self.samples.sort(key=lambda sample: sample.start)


def compute_max_lag(writes: list[Sample], reads: list[Sample]) -> float:
    """Returns the longest time in seconds from a write's acknowledgement to the start of a read with status 200 that lacks it."""
    acknowledgements = []
    for write in writes:
        body = write.response.body if isinstance(write.response.body, dict) else {}
        results = [next(iter(item.values())) for item in body.get("items", [])] or [body]
        acknowledgements.append((write.end, max(result.get("_seq_no", 0) for result in results)))
    watermarks = [
        (read.start, int(read.response.headers["x-tidemark-watermark"]))
        for read in reads
        if read.response.status == 200
    ]
    return max(
        (start - end for start, watermark in watermarks for end, seq_no in acknowledgements if seq_no > watermark),
        default=0,
    )


class ShapedCluster:
    """A one-region cluster of `tidemark node` processes, with a TCP proxy that limits some connections of the live lane.

    The connections for which is_limited(source_node, destination_node) is true share bytes_per_second.value equally;
    0 is no limit. It uses four loopback ports per node, from TIDEMARK_BASE_PORT (default 41000).
    """

    def __init__(self, roles_by_node: dict[str, str], is_limited: Callable[[str, str], bool], *settings: str) -> None:
        self.settings = settings
        self.roles_by_node, self.is_limited = roles_by_node, is_limited
        base_port = int(os.environ.get("TIDEMARK_BASE_PORT", 41000))
        self.ports = {node: base_port + 4 * position for position, node in enumerate(roles_by_node)}
        self.url = next(
            f"http://{SHAPED_HOST}:{self.ports[node] + 2}"
            for node, roles in roles_by_node.items()
            if "gateway" in roles
        )
        self.bytes_per_second = multiprocessing.Value("d", 0, lock=False)
        self.directory = Path(tempfile.mkdtemp(prefix="tidemark-repro-"))
        self.processes: dict[str, subprocess.Popen] = {}
        self.proxy = multiprocessing.Process(target=lambda: asyncio.run(self.run_proxy()), daemon=True)
        self.link_free_time = 0.0

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            data = await reader.read(8192)
            handshake = re.search(rb" (\S+) (\S+) LIVE", data)
            nodes = handshake and [name.decode() for name in handshake.groups()]
            while data:
                if nodes and self.is_limited(*nodes) and (rate := self.bytes_per_second.value):
                    self.link_free_time = max(self.link_free_time, time.monotonic() - 0.01) + len(data) / rate
                    await asyncio.sleep(self.link_free_time - time.monotonic())
                writer.write(data)
                await writer.drain()
                data = await reader.read(8192)
        except OSError:
            pass
        writer.close()

    async def run_proxy(self) -> None:
        async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                node_reader, node_writer = await asyncio.open_connection(
                    SHAPED_HOST, writer.get_extra_info("sockname")[1] - 3
                )
            except OSError:
                return writer.close()
            await asyncio.gather(self.copy_stream(reader, node_writer), self.copy_stream(node_reader, writer))

        for port in self.ports.values():
            server = await asyncio.start_server(forward_connection, SHAPED_HOST, port + 3)
            server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        await asyncio.sleep(3600)

    def __enter__(self) -> "ShapedCluster":
        lines = [
            f"cluster_id: shaped-{uuid.uuid4()}",
            "home: east",
            f"settings: {{{', '.join(self.settings)}}}",
            "nodes:",
        ]
        for node, roles in self.roles_by_node.items():
            port = self.ports[node]
            options = [f"raft_port: {port + 1}" if "log" in roles else f"proxy_ports: {{east: {port + 3}}}"]
            options += [f"http_port: {port + 2}"] if "gateway" in roles else []
            lines.append(
                f"  - {{name: {node}, region: east, host: {SHAPED_HOST}, roles: [{roles}], port: {port}, {', '.join(options)}}}"
            )
        (self.directory / "cluster.yaml").write_text("\n".join(lines) + "\n")
        try:
            self.proxy.start()
            for node in self.roles_by_node:
                with open(self.directory / f"{node}.log", "a") as log_file:
                    self.processes[node] = subprocess.Popen(
                        [
                            CLI,
                            "node",
                            "--config",
                            self.directory / "cluster.yaml",
                            "--name",
                            node,
                            "--data-dir",
                            self.directory / node,
                        ],
                        stdin=subprocess.DEVNULL,
                        stdout=log_file,
                        stderr=log_file,
                        env={
                            **os.environ,
                            "TIDEMARK_JAVA_OPTS": f"{JAVA_OPTIONS} {os.environ.get('TIDEMARK_JAVA_OPTS', '')}",
                        },
                    )
            bootstrap_home(self.url)
            wait_for_green(self.url, 90)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        for node, process in self.processes.items():
            process.kill()
            process.wait()
            shutil.rmtree(get_ack_marker_directory(self.directory, node), ignore_errors=True)
        self.proxy.kill()
        if os.environ.get("KEEP_CLUSTER"):
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def find_source_relay(self) -> str:
        """Returns the relay that subscribes to a log node and feeds the other relays."""
        return next(
            node
            for node in self.roles_by_node
            if re.findall(r"receiving from (\w+)", (self.directory / f"{node}.log").read_text())[-1:] == ["log"]
        )


def find_longest_outage(reads: list[Sample]) -> tuple[float, str]:
    """Returns the longest time in seconds between the starts of consecutive failed reads, and one failure's reason."""
    longest, first_start = (0.0, ""), None
    for read in reads:
        first_start = None if read.response.status == 200 else first_start or read.start
        if first_start:
            longest = max(longest, (read.start - first_start, f"{read.response.status} {get_reason(read.response)}"))
    return longest


def check_flow_control(home_url: str, region_url: str, run_trigger: Callable[[], Any]) -> list[str]:
    """Calls run_trigger during a bulk load that offers 1,200 writes/s of 10 kB, and returns a violation if the lag exceeds 6 s.

    The limit is above the promised 3 s, so that only the loss of flow control counts, and not the trigger's own delay.
    """
    max_lag_seconds, bulk_ends, stop = 6, [], threading.Event()
    create_index(region_url, "listings")

    def send_bulks(body: str) -> None:
        for _ in range(300):
            start = time.monotonic()
            if send_request("POST", f"{home_url}/listings/_bulk?filter_path=errors", body).body == {"errors": False}:
                bulk_ends.append(time.monotonic())
            if stop.wait(max(0, start + 1 / 3 - time.monotonic())):
                return

    for first_id in range(0, 400, 100):
        threading.Thread(
            target=send_bulks, args=(create_bulk_body(range(first_id, first_id + 100), 10_000),), daemon=True
        ).start()
    time.sleep(12)
    with (
        PeriodicRequests(lambda i: send_request("PUT", f"{home_url}/listings/_doc/s{i}", {"price": i}), 0.1) as writes,
        PeriodicRequests(lambda _: send_request("GET", f"{region_url}/listings/_count"), 0.2) as reads,
    ):
        time.sleep(10)
        trigger_time = time.monotonic()
        threading.Thread(target=run_trigger, daemon=True).start()
        time.sleep(30)
    stop.set()
    rate_before, rate_after = (
        10 * sum(0 < end - trigger_time - offset <= 10 for end in bulk_ends) for offset in (-10, 2)
    )
    lag_before = compute_max_lag(writes.samples, [read for read in reads.samples if read.start < trigger_time])
    lag_after = compute_max_lag(writes.samples, [read for read in reads.samples if read.start > trigger_time])
    summary = (
        f"before the trigger: {rate_before} writes/s, lag up to {lag_before:.1f} s; "
        f"after it: {rate_after} writes/s, lag up to {lag_after:.1f} s"
    )
    print(summary)
    if lag_before > max_lag_seconds:
        raise RuntimeError(f"the lag was {lag_before:.1f} s before the trigger")
    return [summary] if lag_after > max_lag_seconds else []
