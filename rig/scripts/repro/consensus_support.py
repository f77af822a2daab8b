"""Helpers of the scripts for the log's membership: a recorded workload with its checker, and faults of nodes and links."""

import bisect
import json
import os
import shutil
import signal
import socket
import threading
import time
from collections import Counter
from typing import NamedTuple

from harness import Cluster, send_request, wait_until
from library_support import delete_ack_marker, is_running
from operator_support import get_health, kill_nodes, log_step, read_documents

INDEX = "listings"
EAST, WEST, EU = "us-east", "us-west", "eu"


class Write(NamedTuple):
    url: str
    document_id: str
    start: float
    end: float
    status: int
    seq_no: int | None
    error: str


class Read(NamedTuple):
    url: str
    region: str
    start: float
    end: float
    status: int
    watermark: int | None
    count: int | None
    error: str


def create_settings(*settings: str) -> list[str]:
    return [argument for setting in settings for argument in ("--set", setting)]


def get_port_options() -> list[str]:
    first_port = os.environ.get("TIDEMARK_FIRST_PORT")
    return ["--first-port", first_port] if first_port else []


def list_gateways(cluster: Cluster) -> list[tuple[str, str]]:
    """Returns the region and URL of each gateway."""
    return [(region, url) for region, spec in cluster.read_endpoints()["regions"].items() for url in spec["gateways"]]


def create_listing_index(url: str, shard_count: int = 1, replica_count: int = 1) -> None:
    settings = {"number_of_shards": shard_count, "number_of_replicas": replica_count}
    mappings = {"dynamic": False, "properties": {"price": {"type": "long"}}}
    response = send_request("PUT", f"{url}/{INDEX}", {"settings": settings, "mappings": mappings}, 60)
    if response.status != 200:
        raise RuntimeError(f"PUT /{INDEX} returned {response.status}: {response.body}")


def describe_error(response) -> str:
    error = response.body.get("error") if isinstance(response.body, dict) else response.body
    return str(error.get("reason") if isinstance(error, dict) else error)[:160]


def try_write(url: str, timeout: int = 3):
    return send_request("PUT", f"{url}/{INDEX}/_doc/probe?timeout={timeout}s", {"price": 1}, timeout + 3)


def wait_for_write(urls: list[str], timeout: float) -> bool:
    return wait_until(lambda: any(try_write(url).status in (200, 201) for url in urls), timeout)


def read_node_list(urls: list[str]) -> dict:
    """Returns the body of GET /_cluster/nodes from the first of urls that answers, or one without nodes."""
    for url in urls:
        response = send_request("GET", f"{url}/_cluster/nodes", timeout=3)
        if response.status == 200:
            return response.body
    return {"nodes": {}}


def find_leader(urls: list[str]) -> str | None:
    for url in urls:
        response = send_request("GET", f"{url}/_replication", timeout=3)
        if response.status == 200 and response.body.get("leader"):
            return response.body["leader"]
    return None


def set_replace_after(url: str, value: str) -> None:
    response = send_request("PUT", f"{url}/_cluster/settings", {"persistent": {"placement.replace_after": value}})
    if response.status != 200:
        raise RuntimeError(f"setting placement.replace_after={value} returned {response.status}: {response.body}")


def is_green(urls: list[str]) -> bool:
    return all(get_health(url).get("status") == "green" for url in urls)


def reboot_nodes(cluster: Cluster, nodes: list[str]) -> None:
    """Kills the running ones of nodes, and removes the acknowledgement markers of all, as a reboot does. Starts none."""
    kill_nodes(cluster, [node for node in nodes if is_running(cluster, node)])
    for node in nodes:
        delete_ack_marker(cluster, node)


def copy_disk(cluster: Cluster, node: str) -> None:
    """Takes a crash-consistent snapshot of the data directory of node."""
    pid, target = cluster.get_pid(node), cluster.directory / "old" / node
    shutil.rmtree(target, ignore_errors=True)
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.05)
        shutil.copytree(cluster.directory / "data" / node, target, ignore=shutil.ignore_patterns("native"))
    finally:
        os.kill(pid, signal.SIGCONT)


def replace_disk(cluster: Cluster, node: str, disk: str) -> None:
    """Gives the stopped node its own disk (own), that disk after a reboot (reboot), its snapshot (old) or none (empty)."""
    data_directory = cluster.directory / "data" / node
    if disk != "own":
        delete_ack_marker(cluster, node)
    if disk in ("old", "empty"):
        shutil.rmtree(data_directory)
    if disk == "old":
        shutil.copytree(cluster.directory / "old" / node, data_directory)


def send_link_command(control_port: int, action: str, source: str = "*", target: str = "*", one_way: bool = False):
    """Does what `local cut` and `local heal` do, without the start of a JVM."""
    command = {"action": action, "sourceRegion": source, "targetRegion": target, "oneWay": one_way}
    with socket.create_connection(("127.0.0.1", control_port), 30) as connection:
        loss = {"packetRatio": 0, "queueMicros": 0}
        connection.sendall(json.dumps({**command, "bitsPerSecond": 0, "loss": loss}).encode())
        connection.shutdown(socket.SHUT_WR)
        if connection.recv(100) != b"applied":
            raise RuntimeError(f"the WAN emulator refused {command}")


def read_cpu_times() -> tuple[int, int]:
    """Returns the total and the idle time of this process's cores, in ticks."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with open("/proc/stat") as file:
        rows = [list(map(int, line.split()[1:9])) for line in file if line.split()[0] in names]
    return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)


def compute_cpu_percent(start_times: tuple[int, int]) -> int:
    total, idle = read_cpu_times()
    return 100 - 100 * (idle - start_times[1]) // max(1, total - start_times[0])


class Workload:
    """Creates unique documents and counts them through each gateway, and checks the record."""

    def __init__(self, gateways: list[tuple[str, str]], interval: float = 0.1, padding_bytes: int = 0) -> None:
        self.gateways, self.interval, self.padding_bytes = gateways, interval, padding_bytes
        self.writes: list[Write] = []
        self.reads: list[Read] = []
        self.stop_event = threading.Event()
        self.threads = [
            threading.Thread(target=target, args=(number, *gateway), daemon=True)
            for number, gateway in enumerate(gateways)
            for target in (self.run_writer, self.run_reader)
        ]

    def __enter__(self) -> "Workload":
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join(40)

    def run_writer(self, writer_number: int, _region: str, url: str) -> None:
        for number in range(1_000_000):
            if self.stop_event.wait(self.interval):
                return
            document_id, start = f"{writer_number}-{number}", time.monotonic()
            source = {"price": number, "padding": os.urandom(self.padding_bytes // 2).hex()}
            response = send_request("PUT", f"{url}/{INDEX}/_create/{document_id}", source, 35)
            if "ConnectionRefused" not in str(response.body):
                seq_no = response.body.get("_seq_no") if isinstance(response.body, dict) else None
                error = "" if seq_no else describe_error(response)
                self.writes.append(Write(url, document_id, start, time.monotonic(), response.status, seq_no, error))

    def run_reader(self, _number: int, region: str, url: str) -> None:
        for _ in range(1_000_000):
            if self.stop_event.wait(self.interval):
                return
            start = time.monotonic()
            query = {"query": {"bool": {"must_not": {"ids": {"values": ["probe"]}}}}}
            response = send_request("POST", f"{url}/{INDEX}/_count", query, 10)
            if response.status == 200:
                watermark, count = response.body["_replication"]["watermark"], response.body["count"]
                self.reads.append(Read(url, region, start, time.monotonic(), 200, watermark, count, ""))
            elif response.status:
                error = describe_error(response)
                self.reads.append(Read(url, region, start, time.monotonic(), response.status, None, None, error))

    def compute_write_gap(self, since: float, urls: list[str] | None = None) -> float:
        """Returns the longest time without a saved write after since."""
        ends = [w.end for w in self.writes if w.seq_no and w.end > since and (urls is None or w.url in urls)]
        times = [since, *sorted(ends), time.monotonic()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def describe_period(self, since: float) -> str:
        failed_writes = Counter(
            (w.url[-5:], w.status, w.error[:90]) for w in self.writes if w.end > since and not w.seq_no and w.status
        )
        failed_reads = Counter(
            (r.url[-5:], r.status, r.error[:70]) for r in self.reads if r.end > since and r.status != 200
        )
        return f"write gap {self.compute_write_gap(since):.1f} s; failed writes {dict(failed_writes)}; failed reads {dict(failed_reads)}"

    def check_record(self) -> list[str]:
        violations = []
        writes, reads = list(self.writes), [read for read in self.reads if read.status == 200]
        saved = sorted((write for write in writes if write.seq_no), key=lambda write: write.seq_no)
        seq_nos = [write.seq_no for write in saved]
        if len(set(seq_nos)) < len(seq_nos):
            violations.append("two saved writes have the same _seq_no")
        violations += [f"a create of a new id got 409: {write}" for write in writes if write.status == 409][:1]
        latest_start = 0.0
        for write in saved:
            if write.end < latest_start:
                violations.append(f"{write} ended before the start of a write with a lower _seq_no")
                break
            latest_start = max(latest_start, write.start)
        uncertain_count = sum(not write.seq_no for write in writes) + len(self.gateways)
        for read in reads:
            expected = bisect.bisect_right(seq_nos, read.watermark)
            if not expected <= read.count <= expected + uncertain_count:
                violations.append(f"{read} expected count {expected} to {expected + uncertain_count}")
                break
        for region in {read.region for read in reads}:
            regional = [read for read in reads if read.region == region]
            events = sorted([(r.end, 0, r) for r in regional] + [(r.start, 1, r) for r in regional])
            highest = 0
            for _, is_start, read in events:
                if not is_start:
                    highest = max(highest, read.watermark)
                elif read.watermark < highest:
                    violations.append(f"the watermark fell from {highest}: {read}")
                    break
        return violations

    def check_documents(self, urls: list[str]) -> list[str]:
        violations = []
        for url in urls:
            send_request("POST", f"{url}/_refresh")
            hits = read_documents(url, INDEX)
            missing = [write.document_id for write in self.writes if write.seq_no and write.document_id not in hits]
            if missing:
                violations.append(f"{url} lacks {len(missing)} saved writes, for example {missing[:3]}")
        saved_count = sum(bool(write.seq_no) for write in self.writes)
        log_step(f"checked {saved_count} saved writes and {len(self.reads)} reads")
        return violations
