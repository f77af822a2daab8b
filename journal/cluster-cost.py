"""Measures CPU per write, search and increment on a new local cluster; see cluster-cost.md.

Run it from the root of a built checkout. It skips the increments if bench has no --increment-rate.
"""

import argparse
import csv
import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

LAUNCHER = "bin/tidemark"
HOME, REMOTE = "us-east", "us-west"
BASELINE_SECONDS = 8
SEARCH_SECONDS = 10
SAMPLE_INTERVAL_SECONDS = 0.5


class ThreadSampler:
    """Records the cumulative CPU time of one process's threads. An ended thread retains its last value."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.seconds_by_thread: dict[tuple[str, str], float] = {}
        self.samples: list[tuple[float, Counter[str]]] = []

    def record_sample(self, run_second: float) -> None:
        for stat_file in Path(f"/proc/{self.pid}/task").glob("*/stat"):
            try:
                prefix, _, suffix = stat_file.read_text().rpartition(") ")
            except OSError:
                continue
            thread_id, _, name = prefix.partition(" (")
            self.seconds_by_thread[thread_id, name] = sum(map(int, suffix.split()[11:13])) / os.sysconf("SC_CLK_TCK")
        totals: Counter[str] = Counter()
        for (_, name), seconds in self.seconds_by_thread.items():
            totals[name] += seconds
        self.samples.append((run_second, totals))

    def sum_cpu_seconds(self, name_pattern: str, window: range) -> float:
        def read_total(second: int) -> float:
            totals = min(self.samples, key=lambda sample: abs(sample[0] - second))[1]
            return sum(seconds for name, seconds in totals.items() if re.search(name_pattern, name))

        return read_total(window.stop) - read_total(window.start)


@dataclass
class TrafficResult:
    report: dict[str, Any]
    rows: list[dict[str, str]]
    phases: list[tuple[str, range]]
    samplers: dict[str, ThreadSampler]

    def sum_columns(self, prefix: str, seconds: Iterable[int]) -> float:
        return sum(
            float(value) for second in seconds for name, value in self.rows[second].items() if name.startswith(prefix)
        )


class Cluster:
    def __init__(self, directory: Path, timeout_seconds: int) -> None:
        self.directory = directory
        self.deadline = time.monotonic() + timeout_seconds

    def run_local(self, *arguments: str) -> None:
        command = [LAUNCHER, "local", *arguments, f"--dir={self.directory}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180)
        if result.returncode != 0:
            raise RuntimeError(f"local {arguments[0]} exited with {result.returncode}: {result.stderr[-300:]}")

    def read_endpoints(self) -> dict[str, Any]:
        return json.loads((self.directory / "endpoints.json").read_text())

    def fetch_text(self, region: str, path: str) -> str:
        url = self.read_endpoints()["regions"][region]["gateways"][0] + path
        with urllib.request.urlopen(url, timeout=10) as response:
            return response.read().decode()

    def list_pids_by_role(self) -> dict[str, list[int]]:
        """The keys are leader, follower, and each other role with the prefix h (home) or r (remote region)."""
        leader = json.loads(self.fetch_text(HOME, "/_replication"))["leader"]
        pids_by_role: dict[str, list[int]] = {}
        for name, node in self.read_endpoints()["nodes"].items():
            if node["roles"] == ["log"]:
                role = "leader" if name == leader else "follower"
            else:
                role = ("h_" if node["region"] == HOME else "r_") + node["roles"][0]
            pids_by_role.setdefault(role, []).append(node["pid"])
        return pids_by_role

    def run_bench(self, flags: list[str], warm_up_seconds: int = 0) -> tuple[dict[str, Any], dict[str, ThreadSampler]]:
        pids_by_role = self.list_pids_by_role()
        samplers = {role: ThreadSampler(pids_by_role[role][0]) for role in ("h_index", "r_index")}
        command = [LAUNCHER, "bench", f"--endpoints={self.directory}/endpoints.json", *flags]
        for role, pids in pids_by_role.items():
            command += [f"--cpu-pid={role}.{pid}={pid}" for pid in pids]
        output_file, log_file = self.directory / "bench.out", self.directory / "bench.log"
        environment = {"TIDEMARK_JAVA_OPTS": "-Xms6g -Xmx8g"} | os.environ
        start_time = None
        with output_file.open("w") as output, log_file.open("w") as log:
            process = subprocess.Popen(command, stdout=output, stderr=log, env=environment)
        try:
            while process.poll() is None:
                if time.monotonic() > self.deadline:
                    raise TimeoutError(f"--timeout expired: {log_file.read_text()[-300:]}")
                if start_time is not None:
                    for sampler in samplers.values():
                        sampler.record_sample(time.monotonic() - start_time)
                elif "warming up for" in log_file.read_text():
                    start_time = time.monotonic() + warm_up_seconds
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        finally:
            process.kill()
            process.wait()
        json_lines = [line for line in output_file.read_text().splitlines() if line.startswith("{")]
        if not json_lines:
            raise RuntimeError(f"bench exited with {process.returncode}: {log_file.read_text()[-300:]}")
        return json.loads(json_lines[-1]), samplers

    def run_traffic(self, flags: list[str], warm_up_seconds: int, mixes: list[str]) -> TrafficResult:
        """Runs each of mixes between two phases without searches."""
        phases = [("none", range(BASELINE_SECONDS))]
        for mix in mixes:
            for name, seconds in ((f"marketplace/{mix}", SEARCH_SECONDS), ("none", BASELINE_SECONDS)):
                start_second = phases[-1][1].stop
                phases.append((name, range(start_second, start_second + seconds)))
        csv_file = self.directory / "bench.csv"
        traffic_flags = [
            "--skip-load",
            "--workload=marketplace",
            "--search-regions=farthest",
            "--compare-ratio=0.005",
            f"--warm-up={warm_up_seconds}s",
            f"--duration={phases[-1][1].stop}s",
            "--search-phases=" + ",".join(f"{name}:{len(window)}s" for name, window in phases),
            f"--csv={csv_file}",
        ]
        report, samplers = self.run_bench(flags + traffic_flags, warm_up_seconds)
        rows = [row for row in csv.DictReader(csv_file.read_text().splitlines()) if int(row["second"]) >= 0]
        return TrafficResult(report, rows, phases, samplers)


def format_values(values: Iterable[float]) -> str:
    return "/".join(f"{value:.0f}" for value in values)


def describe_writes(result: TrafficResult) -> str:
    """Divides by standard writes only. The remote region's CPU time is from the phases without searches."""
    all_seconds = range(len(result.rows))
    baseline_seconds = [second for name, window in result.phases if name == "none" for second in window[1:]]
    write_count = result.sum_columns("writes", all_seconds)
    role_micros = []
    for role in ("leader", "follower", "h_gateway", "h_relay", "h_index", "r_gateway", "r_relay", "r_index"):
        seconds = baseline_seconds if role.startswith("r_") else all_seconds
        role_micros.append(1e6 * result.sum_columns(f"cores_{role}", seconds) / result.sum_columns("writes", seconds))
    thread_micros = [
        1e6 * result.samplers["h_index"].sum_cpu_seconds(pattern, all_seconds) / write_count
        for pattern in ("index-apply", "(?i)merge|index-backgr", "Compiler")
    ]
    wan_bytes = result.sum_columns(f"wan_{REMOTE}_live", all_seconds) / write_count
    rates = [result.report.get(kind, {}).get("per_s", 0) for kind in ("writes", "increments")]
    return (
        f" writes {format_values(rates)} us {format_values(role_micros)}"
        f" threads {format_values(thread_micros)} wan {wan_bytes:.1f}"
    )


def describe_searches(result: TrafficResult, mix: str) -> str:
    phase = result.report["phases"][mix]
    role_micros = [
        sum(micros for name, micros in phase["us_per_search"].items() if name.startswith(role))
        for role in ("r_index", "r_gateway", "r_relay")
    ]
    # The margin covers the offset between the sampler's clock and that of bench.
    margin = BASELINE_SECONDS // 2
    windows = [range(window.start - margin, window.stop + margin) for name, window in result.phases if name == mix]
    thread_micros = [
        1e6 * result.samplers["r_index"].sum_cpu_seconds("search", window) / result.sum_columns("searches", window)
        for window in windows
    ]
    searches = phase["searches"]
    return (
        f" {mix.partition('/')[2]} {searches['per_s']:.0f} us {format_values(role_micros)}"
        f" threads {format_values(thread_micros)} ms {searches['p50_ms']:.1f}/{searches['p99_ms']:.0f}"
    )


def describe_traffic(result: TrafficResult) -> list[str]:
    report = result.report
    lag = [
        format_values(report["lag"]["by_region"][region][key] for key in ("p50_ms", "p99_ms", "p999_ms", "max_ms"))
        for region in (HOME, REMOTE)
    ]
    core_count = sum(process["cores"] for process in report["cpu"].values())
    violations = {name: check["violations"] for name, check in report["checks"].items() if check["violations"]}
    return [
        describe_writes(result),
        *(
            describe_searches(result, mix)
            for mix, phase in report["phases"].items()
            if "/" in mix and "searches" in phase
        ),
        f" lag {' '.join(lag)} cores {core_count:.1f} failures {report['failures']}"
        f" warm-up {report['warm_up']['failures']} violations {violations}",
    ]


def describe_paths(cluster: Cluster) -> str:
    nodes = cluster.read_endpoints()["nodes"]
    node_name = next(name for name, node in nodes.items() if node["region"] == REMOTE and node["roles"] == ["index"])
    pattern = r"(?m)^\w*search_paths_(bytes|incomplete_segments)\S* (\S+)"
    gauges = re.findall(pattern, cluster.fetch_text(REMOTE, f"/metrics?node={node_name}"))
    return " paths " + " ".join(f"{name} {float(value):.3g}" for name, value in gauges)


def measure_cluster(cluster: Cluster, options: argparse.Namespace, summary: list[str]) -> None:
    def load_index(name: str, listing_count: int, *load_flags: str) -> list[str]:
        flags = [f"--index={name}", f"--listings={listing_count}", f"--state={cluster.directory}/{name}.state"]
        report, _ = cluster.run_bench([*flags, *load_flags, "--shards=2", "--load-only"])
        summary.append(f"load {listing_count} {report['load']['seconds']:.0f} s")
        return [*flags, f"--search-rate={options.search_rate}"]

    layout = ["--regions=2", "--separate-roles", "--index-nodes=1", "--replicas=0", "--rtt=250ms"]
    cluster.run_local("up", *layout, f"--heap={options.heap}", "--set=channel.retention_bytes=1gb")
    flags = load_index("listings", options.listings) + [f"--write-rate={options.write_rate}"]
    summary += describe_traffic(cluster.run_traffic(flags, options.warm_up, ["mix", "unique"] * options.rounds))
    summary.append(describe_paths(cluster))
    if "--increment-rate" not in subprocess.run([LAUNCHER, "bench", "--help"], capture_output=True, text=True).stdout:
        return
    flags = load_index("views", options.views_listings, "--increment-rate=0")
    for increment_rate in (0, options.increment_rate):
        summary.append(f"increment-rate {increment_rate}")
        rate_flags = [f"--write-rate={options.views_write_rate}", f"--increment-rate={increment_rate}"]
        result = cluster.run_traffic(flags + rate_flags, options.warm_up // 2, ["mix"] * options.views_rounds)
        summary += describe_traffic(result)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the cluster's directory; must not exist, and is deleted")
    parser.add_argument("--heap", default="3g")
    parser.add_argument("--listings", type=int, default=4_000_000)
    parser.add_argument("--write-rate", type=int, default=20_000)
    parser.add_argument("--search-rate", type=int, default=5_000)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--views-listings", type=int, default=2_000_000)
    parser.add_argument("--views-write-rate", type=int, default=30_000)
    parser.add_argument("--views-rounds", type=int, default=1)
    parser.add_argument("--increment-rate", type=int, default=100_000)
    parser.add_argument("--warm-up", type=int, default=40, help="seconds; half of it for the index with views")
    parser.add_argument("--timeout", type=int, default=800, help="seconds for all phases")
    return parser.parse_args()


def run_measurement() -> None:
    options = parse_options()
    options.directory.mkdir(parents=True)
    cluster = Cluster(options.directory, options.timeout)
    summary: list[str] = []
    try:
        measure_cluster(cluster, options, summary)
    except Exception as error:
        summary.append(f"FAILED {error!r}"[:400])
        raise SystemExit(1)
    finally:
        summary.append(f"free disk {shutil.disk_usage(options.directory).free / 1e9:.0f} GB")
        print("\n".join(summary), flush=True)
        cluster.run_local("down")
        shutil.rmtree(options.directory)


if __name__ == "__main__":
    run_measurement()
