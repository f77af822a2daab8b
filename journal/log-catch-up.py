#!/usr/bin/env python3
"""Times a log node's catch-up after an outage under writes. Runs three log nodes and one gateway on loopback."""

import argparse
import http.client
import itertools
import json
import random
import re
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

BASE_PORT = 9840
HTTP_PORT = BASE_PORT + 20
LOG_NODES = ["log-0", "log-1", "log-2"]
DOCUMENT_COUNT = 500_000
BULK_SIZE = 100
WRITER_COUNT = 24


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.directory.mkdir(parents=True)
        nodes = [{"name": name, "roles": ["log"], "raft_port": BASE_PORT + 10 + i} for i, name in enumerate(LOG_NODES)]
        nodes.append({"name": "gateway", "roles": ["gateway"], "http_port": HTTP_PORT})
        nodes += [{"name": f"unused-{i}", "roles": ["relay", "index"]} for i in range(3)]
        nodes = [node | {"region": "home", "host": "127.0.0.1", "port": BASE_PORT + i} for i, node in enumerate(nodes)]
        (self.directory / "cluster.yaml").write_text(json.dumps({"cluster_id": "c", "home": "home", "nodes": nodes}))

    def start_node(self, name: str, cores: str) -> None:
        command = ["taskset", "-c", cores, self.options.tidemark, "node", "--name", name]
        command += ["--config", self.directory / "cluster.yaml", "--data-dir", self.directory / name]
        with open(self.directory / f"{name}.log", "wb") as output:
            self.processes[name] = subprocess.Popen(command, stdout=output, stderr=output)

    def kill_node(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_output(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def find_leader(self) -> str:
        return max(LOG_NODES, key=lambda name: [int(t) for t in re.findall(r"leading term (\d+)", self.read_output(name))][-1:])

    def measure_thread_times(self, name: str) -> Counter[str]:
        ticks: Counter[str] = Counter()
        for path in Path(f"/proc/{self.processes[name].pid}/task").glob("*/stat"):
            with suppress(OSError):
                thread, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
                ticks[re.sub(r"[-#\d]+$", "", thread)] += sum(map(int, fields.split()[11:13]))
        return ticks

    def get_open_segment_index(self, name: str) -> int:
        paths = (self.directory / name).glob("log/raft/ratis/*/current/log_inprogress_*")
        return max((int(path.name.rsplit("_", 1)[1]) for path in paths), default=-1)


class Writers:
    """Sends bulks in which half of the writes replace a document of 900 bytes, and half change its price."""

    def __init__(self) -> None:
        words = ["".join(random.choices("etaoinshrdlucmfw", k=random.randint(3, 10))) for _ in range(200_000)]
        weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
        self.texts = [" ".join(random.choices(words, cum_weights=weights, k=118)) for _ in range(20_000)]
        self.saved_times: list[float] = []

    def format_put(self, number: int) -> str:
        return f'{{"index":{{"_id":"{number}"}}}}\n{{"price":1,"text":"{random.choice(self.texts)}"}}\n'

    def format_update(self, number: int) -> str:
        return f'{{"update":{{"_id":"{number}"}}}}\n{{"doc":{{"price":{random.getrandbits(20)}}}}}\n'

    def load_documents(self, writer_index: int) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
        for first in range(writer_index * BULK_SIZE, DOCUMENT_COUNT, WRITER_COUNT * BULK_SIZE):
            send_request(connection, "/items/_bulk", "".join(map(self.format_put, range(first, first + BULK_SIZE))))

    def write_forever(self, write_rate: int) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
        next_time = time.monotonic()
        while True:
            next_time = max(next_time, time.monotonic() - 1) + random.expovariate(write_rate / BULK_SIZE / WRITER_COUNT)
            time.sleep(max(0.0, next_time - time.monotonic()))
            numbers = random.choices(range(DOCUMENT_COUNT), k=BULK_SIZE)
            body = "".join([*map(self.format_put, numbers[::2]), *map(self.format_update, numbers[1::2])])
            if b'"errors":false' in send_request(connection, "/items/_bulk", body):
                self.saved_times.append(time.monotonic())


def send_request(connection: http.client.HTTPConnection, path: str, body: str) -> bytes:
    try:
        connection.request("PUT", path, body, {"Content-Type": "application/json"})
        return connection.getresponse().read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return b""


def start_load(options: argparse.Namespace) -> Writers:
    writers = Writers()
    definition = '{"mappings":{"properties":{"price":{"type":"long"},"text":{"type":"text"}}}}'
    connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
    while b"already exists" not in send_request(connection, "/items?timeout=1s", definition):
        time.sleep(0.2)
    loaders = [threading.Thread(target=writers.load_documents, args=(i,)) for i in range(WRITER_COUNT)]
    for loader in loaders:
        loader.start()
    for loader in loaders:
        loader.join()
    for _ in range(WRITER_COUNT):
        threading.Thread(target=writers.write_forever, args=(options.write_rate,), daemon=True).start()
    return writers


def time_outage(cluster: Cluster, writers: Writers, options: argparse.Namespace, kills_leader: bool) -> None:
    leader = cluster.find_leader()
    follower, other = (name for name in LOG_NODES if name != leader)
    cluster.kill_node(follower)
    time.sleep(options.outage_seconds)
    start_time = time.monotonic()
    write_rate = sum(t > start_time - options.outage_seconds for t in writers.saved_times) * BULK_SIZE / options.outage_seconds
    cluster.start_node(follower, options.follower_cores)
    seconds: dict[str, float] = {}
    while len(seconds) < 4 and time.monotonic() - start_time < 90:
        time.sleep(0.05)
        elapsed = round(time.monotonic() - start_time, 1)
        output = cluster.read_output(follower)
        for event, text in {"started": "started with roles", "resumed": "resumes with", "current": "log is current"}.items():
            if text in output:
                seconds.setdefault(event, elapsed)
        if cluster.get_open_segment_index(follower) >= cluster.get_open_segment_index(other) >= 0:
            seconds.setdefault("has_log", elapsed)
        if kills_leader and options.kill_leader_after in seconds and leader in cluster.processes:
            cluster.kill_node(leader)
    print("CPU centiseconds by thread:", cluster.measure_thread_times(follower).most_common(10))
    time.sleep(3)
    saved_times = sorted(t for t in writers.saved_times if t > start_time) + [time.monotonic()]
    gap = max(later - earlier for earlier, later in itertools.pairwise(saved_times))
    print(f"{write_rate:.0f} writes/s: {seconds}, longest write gap {gap:.1f} s, leader {leader} -> {cluster.find_leader()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tidemark", help="the path of bin/tidemark")
    parser.add_argument("directory", type=Path, help="a new directory for the data and logs")
    parser.add_argument("--cores", default="0-15")
    parser.add_argument("--follower-cores", default="16-23")
    parser.add_argument("--write-rate", type=int, default=30_000)
    parser.add_argument("--outage-seconds", type=float, default=20)
    parser.add_argument("--outage-count", type=int, default=1)
    parser.add_argument("--kill-leader-after", choices=["resumed", "has_log"], help="an event of the last catch-up")
    options = parser.parse_args()
    cluster = Cluster(options)
    try:
        for name in [*LOG_NODES, "gateway"]:
            cluster.start_node(name, options.cores)
        writers = start_load(options)
        for remaining_count in reversed(range(options.outage_count)):
            time.sleep(random.uniform(5, 20))
            time_outage(cluster, writers, options, remaining_count == 0)
    finally:
        for name in list(cluster.processes):
            cluster.kill_node(name)


if __name__ == "__main__":
    main()
