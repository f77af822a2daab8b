#!/usr/bin/env python3
"""Runs one region on pinned cores under the standard workload, with one event. See docs/benchmark.md."""

import argparse
import collections
import contextlib
import csv
import getpass
import hashlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
import uuid
from collections.abc import Iterator
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PAUSED_NODES = {"paused-copy": "index-0", "resumed-gateway": "gateway-0"}
HOME_NODE_COUNT = 3
START_TIMEOUT_SECONDS = 180
PINNED_WARM_UP_SECONDS = 5
Processes = dict[str, subprocess.Popen[bytes]]


def parse_cores(text: str) -> list[int]:
    bounds = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    return [core for pair in bounds for core in range(pair[0], pair[-1] + 1)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("scenario", choices=["load", "steady", "rebuild", *PAUSED_NODES])
    add("--dir", type=Path, required=True, help="the directory of this run's data, logs and results")
    add("--cores", type=parse_cores, required=True, help="such as 22-31; the index nodes take the first")
    add("--template", type=Path, required=True, help="the loaded data, which 'load' creates and the others clone")
    add("--build", type=Path, default=PROJECT_DIRECTORY, help="a built checkout or an unpacked tarball")
    add("--index-nodes", type=int, default=2, help="for 'load': index nodes")
    add("--gateways", type=int, default=2, help="for 'load': gateways")
    add("--copies", type=int, default=2, help="for 'load': copies of each shard")
    add("--shards", type=int, default=2, help="for 'load': shards")
    add("--listings", type=int, default=1_500_000, help="for 'load': listings")
    add("--first-port", type=int, default=9500, help="for 'load': the first of 3 loopback ports per node")
    add("--cores-per-node", type=int, default=3, help="cores of each index node")
    add("--heap", default="1500m", help="heap of each index node")
    add("--java-options", default="", help="further JVM options of the index nodes")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a cluster setting")
    add("--write-rate", type=int, default=2000, help="writes per second")
    add("--search-rate", type=int, default=3000, help="searches per second")
    add("--warm-up", type=int, default=60, help="seconds of unmeasured load")
    add("--event-at", type=int, default=20, help="measured seconds before the event")
    add("--duration", type=int, default=100, help="measured seconds")
    add("--rebuild-shards", type=int, help="shards after a rebuild, instead of twice as many")
    add("--pause", type=int, default=7, help="seconds for which a node is paused")
    add("--bench-options", default="", help="further flags of 'tidemark bench'")
    options = parser.parse_args()
    options.dir, options.template = options.dir.resolve(), options.template.resolve()
    layout_file = options.template / "layout.json"
    if options.scenario == "load" and options.template.exists():
        parser.error(f"--template {options.template} exists")
    if options.scenario != "load":
        if not layout_file.exists():
            parser.error(f"--template {options.template} has no loaded data; run the scenario 'load' first")
        vars(options).update(json.loads(layout_file.read_text()))
    if options.warm_up <= PINNED_WARM_UP_SECONDS:
        parser.error(f"--warm-up must exceed {PINNED_WARM_UP_SECONDS}")
    if len(options.cores) <= options.index_nodes * options.cores_per_node:
        parser.error(f"--cores must exceed {options.index_nodes} index nodes times --cores-per-node")
    if options.dir.exists() and any(options.dir.iterdir()) and not (options.dir / "pinned.yaml").exists():
        parser.error(f"--dir {options.dir} is neither empty nor that of an earlier run")
    return options


def list_nodes(options: argparse.Namespace) -> list[dict[str, object]]:
    roles = {f"home-{index}": ["log", "relay"] for index in range(HOME_NODE_COUNT)}
    roles |= {f"gateway-{index}": ["gateway"] for index in range(options.gateways)}
    roles |= {f"index-{index}": ["index"] for index in range(options.index_nodes)}
    nodes: list[dict[str, object]] = []
    for index, (name, node_roles) in enumerate(roles.items()):
        port = options.first_port + 3 * index
        nodes.append({"name": name, "region": "home", "host": "127.0.0.1", "roles": node_roles, "port": port})
        nodes[-1] |= {"raft_port": port + 1} if "log" in node_roles else {}
        nodes[-1] |= {"http_port": port + 2} if "gateway" in node_roles else {}
    return nodes


def list_gateway_urls(options: argparse.Namespace) -> list[str]:
    return [f"http://127.0.0.1:{node['http_port']}" for node in list_nodes(options) if "http_port" in node]


def list_process_cores(options: argparse.Namespace, name: str) -> list[int]:
    """An index node gets cores of its own. All other processes share the remaining cores."""
    if not name.startswith("index-"):
        return list(options.cores[options.index_nodes * options.cores_per_node :])
    first = int(name.removeprefix("index-")) * options.cores_per_node
    return list(options.cores[first : first + options.cores_per_node])


def pin_processes(options: argparse.Namespace, processes: Processes) -> None:
    for name, process in processes.items():
        # The second pass covers the threads that started during the first.
        for _ in range(2):
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), list_process_cores(options, name))


def start_process(options: argparse.Namespace, name: str, arguments: list[object]) -> subprocess.Popen[bytes]:
    """The process may use all of --cores until pin_processes, which shortens its JIT compilation."""
    java_options = f"-XX:ActiveProcessorCount={len(list_process_cores(options, name))} -Xms1g -Xmx1g"
    if name.startswith("index-"):
        java_options += f" -Xms{options.heap} -Xmx{options.heap} -Xlog:gc,safepoint:{name}.gc:timemillis:filecount=0"
        java_options += " " + options.java_options
    environment = os.environ | {"TIDEMARK_SKIP_BUILD": "1", "TIDEMARK_JAVA_OPTS": java_options}
    command = ["taskset", "-c", ",".join(map(str, options.cores)), options.build.resolve() / "bin/tidemark", *arguments]
    with open(options.dir / f"{name}.log", "wb") as log:
        return subprocess.Popen(list(map(str, command)), cwd=options.dir, env=environment, stdout=log, stderr=log)


def fetch_text(url: str, body: bytes | None = None) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, timeout=10) as response:
        return str(response.read().decode())


def wait_until_green(options: argparse.Namespace, processes: Processes) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline and all(process.poll() is None for process in processes.values()):
        # A copy of the template answers 409.
        with contextlib.suppress(OSError):
            fetch_text(list_gateway_urls(options)[0] + "/_bootstrap?first_history=true", b"")
        with contextlib.suppress(OSError):
            if all('"green"' in fetch_text(url + "/_cluster/health") for url in list_gateway_urls(options)):
                return
        time.sleep(0.5)
    sys.exit(f"the cluster did not become green; its logs are in {options.dir}")


def delete_ack_marker(cluster_id: str, name: str) -> None:
    """The marker of an earlier run would show that the template's disks have been rolled back."""
    digest = hashlib.md5(f"{getpass.getuser()}\n{cluster_id}\n{name}".encode()).digest()
    shutil.rmtree(f"/dev/shm/tidemark-{uuid.UUID(bytes=digest, version=3)}", ignore_errors=True)


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace) -> Iterator[Processes]:
    settings = {"channel.retention_bytes": "256mb", "raft.retention_bytes": "64mb"}
    settings |= dict(setting.split("=", 1) for setting in options.set)
    cluster_id = f"pinned-{options.first_port}"
    config = {"cluster_id": cluster_id, "home": "home", "nodes": list_nodes(options), "settings": settings}
    (options.dir / "pinned.yaml").write_text(json.dumps(config, indent=1))
    processes: Processes = {}
    try:
        for name in (str(node["name"]) for node in list_nodes(options)):
            delete_ack_marker(cluster_id, name)
            arguments: list[object] = ["node", "--config", "pinned.yaml", "--name", name, "--data-dir", f"data/{name}"]
            processes[name] = start_process(options, name, arguments)
        wait_until_green(options, processes)
        yield processes
    finally:
        for process in processes.values():
            process.kill()
            process.wait()


def start_bench(options: argparse.Namespace, arguments: list[object]) -> subprocess.Popen[bytes]:
    target: list[object] = ["bench", "--url", "home=" + ",".join(list_gateway_urls(options)), "--state", "data/state"]
    layout = ["--listings", options.listings, "--shards", options.shards, "--replicas", options.copies - 1]
    return start_process(options, "bench", [*target, *layout, *arguments, *shlex.split(options.bench_options)])


def load_template(options: argparse.Namespace) -> int:
    (options.dir / "data").mkdir()
    with run_cluster(options) as processes:
        processes["bench"] = start_bench(options, ["--load-only"])
        if processes["bench"].wait() != 0:
            sys.exit(f"the load failed; see {options.dir}/bench.log")
        # The merges that follow the load would otherwise be repeated in every run.
        sampler = CpuSampler(processes)
        sampler.sample_cpu_seconds()
        for _ in range(20):
            time.sleep(15)
            if sum(sampler.sample_cpu_seconds().values()) < 3:
                break
        for process in processes.values():
            process.terminate()
        for process in processes.values():
            process.wait()
    shutil.move(options.dir / "data", options.template)
    keys = ["index_nodes", "gateways", "copies", "shards", "listings", "first_port"]
    (options.template / "layout.json").write_text(json.dumps({key: vars(options)[key] for key in keys}))
    return 0


def clone_file(source: str, target: str) -> None:
    """Links the immutable files of Lucene and RocksDB, and copies the others."""
    is_immutable = Path(source).name.startswith("_") or source.endswith((".sst", ".blob"))
    (os.link if is_immutable else shutil.copy2)(source, target)


class CpuSampler:
    """Reads the CPU time of the threads of one role's nodes. It misses what a thread uses after its last sample."""

    def __init__(self, processes: Processes, role: str = "index") -> None:
        self.process_ids = [process.pid for name, process in processes.items() if name.startswith(role + "-")]
        self.ticks_by_thread: dict[Path, int] = {}

    def sample_cpu_seconds(self) -> dict[str, float]:
        """Returns the seconds per node since the previous call, by thread name without its number."""
        seconds: dict[str, float] = collections.defaultdict(float)
        for process_id in self.process_ids:
            for thread in Path(f"/proc/{process_id}/task").iterdir():
                with contextlib.suppress(OSError):
                    name, fields = (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                    ticks = sum(map(int, fields.split()[11:13]))
                    used_seconds = (ticks - self.ticks_by_thread.get(thread, 0)) / os.sysconf("SC_CLK_TCK")
                    seconds[re.sub(r"[-#\d]+$", "", name)] += used_seconds / len(self.process_ids)
                    self.ticks_by_thread[thread] = ticks
        return seconds


def print_resources(options: argparse.Namespace, label: str, samples: dict[float, dict[str, float]]) -> None:
    """`samples` has the CPU seconds of consecutive seconds, by the wall-clock time of each one's end."""
    cores: dict[str, float] = collections.defaultdict(float)
    for sample in samples.values():
        for name, seconds in sample.items():
            cores[name] += seconds / len(samples)
    busiest = sorted((name for name in cores if cores[name] >= 0.005), key=lambda name: -cores[name])
    print(
        f"{label}: {sum(cores.values()):.2f} cores per index node:", *(f"{name} {cores[name]:.2f};" for name in busiest)
    )
    logs = "".join(file.read_text() for file in options.dir.glob("index-*.gc"))
    pauses = [
        int(nanos) / 1e6
        for millis, nanos in re.findall(r"\[(\d+)ms\].* Total: (\d+) ns", logs)
        if min(samples) - 1 <= int(millis) / 1e3 < max(samples)
    ]
    share = sum(pauses) / 1e3 / len(samples) / options.index_nodes
    print(f"{label}: {len(pauses)} JVM pauses, {share:.1%} of the time, the longest {max(pauses, default=0):.0f} ms")


def print_report(options: argparse.Namespace, samples: dict[float, dict[str, float]]) -> None:
    lines = (options.dir / "bench.log").read_text().splitlines()
    if not lines[-1].startswith("{"):
        print(*lines[-20:], sep="\n")
        return
    with open(options.dir / "series.csv") as series:
        rows = [row for row in csv.DictReader(series) if int(row["second"]) >= 0]
    for column in ["search_p99_ms", "lag_home_max_ms", "failures"]:
        values = [float(row[column] or 0) for row in rows]
        maxima = [max(values[start : start + 5]) for start in range(0, len(values), 5)]
        print(f"{column}, highest second of every 5:", *(f"{value:.0f}" for value in maxima))
    pattern = r" +count|(delete )?lag |stage |search (  |before|during)|batch |generator delay search|failed|rebuild:"
    pattern += "|CPU|VIOLATION|violations"
    print(*(line[:200] for line in lines if re.match(pattern, line)), sep="\n")
    event_seconds = json.loads(lines[-1]).get("rebuild", {}).get("seconds", options.duration)
    measured = list(samples.items())[options.warm_up :]
    print_resources(options, "before", dict(measured[: options.event_at]))
    print_resources(options, "event", dict(measured[options.event_at : options.event_at + int(event_seconds) + 1]))


def print_search_cost(
    options: argparse.Namespace, index_seconds: list[dict[str, float]], gateway_seconds: list[dict[str, float]]
) -> None:
    """Each list has the samples of the measured seconds. The gateways' time includes the writes, but not the compilers."""
    search_count = options.search_rate * len(index_seconds)
    search_seconds = options.index_nodes * sum(sample.get("search", 0) for sample in index_seconds)
    total_gateway_seconds = options.gateways * sum(
        seconds for sample in gateway_seconds for name, seconds in sample.items() if "Compiler" not in name
    )
    print(
        f"per scheduled search: {1e6 * search_seconds / search_count:.0f} us in search threads,",
        f"{1e6 * total_gateway_seconds / search_count:.0f} us in gateways",
    )


def run_scenario(options: argparse.Namespace) -> int:
    shutil.copytree(options.template, options.dir / "data", copy_function=clone_file)
    arguments = ["--skip-load", "--compare-ratio", 0.01, "--check-ratio", 0.01, "--csv", "series.csv"]
    arguments += ["--write-rate", options.write_rate, "--search-rate", options.search_rate]
    arguments += ["--warm-up", f"{options.warm_up}s", "--duration", f"{options.duration}s"]
    if options.scenario in ("rebuild", "paused-copy"):
        arguments += ["--rebuild-at", f"{options.event_at}s"]
        arguments += ["--rebuild-shards", options.rebuild_shards or 2 * options.shards]
    # A paused copy's peer is busy, because the rebuild has run for this long.
    pause_second = options.warm_up + options.event_at + (10 if options.scenario == "paused-copy" else 0)
    signals = {pause_second: signal.SIGSTOP, pause_second + options.pause: signal.SIGCONT}
    samples: dict[float, dict[str, float]] = {}
    gateway_samples: list[dict[str, float]] = []
    try:
        with run_cluster(options) as processes:
            bench = processes["bench"] = start_bench(options, arguments)
            while bench.poll() is None and "warming up" not in (options.dir / "bench.log").read_text():
                time.sleep(0.05)
            sampler, gateway_sampler, start_time = CpuSampler(processes), CpuSampler(processes, "gateway"), time.time()
            while bench.poll() is None and (second := len(samples) + 1) <= options.warm_up + options.duration:
                time.sleep(max(0.0, start_time + second - time.time()))
                samples[start_time + second] = sampler.sample_cpu_seconds()
                gateway_samples.append(gateway_sampler.sample_cpu_seconds())
                if second == options.warm_up - PINNED_WARM_UP_SECONDS:
                    pin_processes(options, processes)
                if options.scenario in PAUSED_NODES and second in signals:
                    processes[PAUSED_NODES[options.scenario]].send_signal(signals[second])
            for name in (name for name in processes if name != "bench"):
                with contextlib.suppress(OSError):
                    metrics = fetch_text(f"{list_gateway_urls(options)[-1]}/metrics?node={name}")
                    (options.dir / f"{name}.metrics").write_text(metrics)
            exit_code = bench.wait()
    finally:
        shutil.rmtree(options.dir / "data")
    (options.dir / "cpu.json").write_text(json.dumps(samples))
    print_report(options, samples)
    if options.search_rate > 0 and len(samples) > options.warm_up:
        print_search_cost(options, list(samples.values())[options.warm_up :], gateway_samples[options.warm_up :])
    return exit_code


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    shutil.rmtree(options.dir / "data", ignore_errors=True)
    options.dir.mkdir(parents=True, exist_ok=True)
    return load_template(options) if options.scenario == "load" else run_scenario(options)


if __name__ == "__main__":
    sys.exit(main())
