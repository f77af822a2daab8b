#!/usr/bin/env python3
"""Prints the finishing times and the use of time by role, from the outputs of sample_host.py and the nodes' logs.

Usage: summarize_hosts.py HOSTS_FILE OUTPUT_DIRECTORY, where OUTPUT_DIRECTORY has one directory per host.
"""

import collections
import gzip
import json
import math
import re
import statistics
import sys
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

TICKS_PER_SECOND = 100
Sample = dict[str, Any]


class Host(NamedTuple):
    name: str
    region: str
    roles: str
    samples: list[Sample]
    log: str


def read_hosts(hosts_file: Path, output_directory: Path) -> list[Host]:
    hosts = []
    node_counts: collections.Counter[str] = collections.Counter()
    for host_name, region, roles in (line.split() for line in hosts_file.read_text().splitlines()):
        node_counts[region] += 1
        directory = output_directory / host_name
        if directory.exists():
            lines = gzip.decompress((directory / "samples.jsonl.gz").read_bytes()).decode().split("\n")[:-1]
            log = "" if roles == "bench" else (directory / "node.log").read_text()
            hosts.append(Host(f"{region}-{node_counts[region]}", region, roles, list(map(json.loads, lines)), log))
    return hosts


def find_times(host: Host, pattern: str) -> list[float]:
    return [
        datetime.fromisoformat(match[1]).timestamp() for match in re.finditer(rf"^(\S+) .*{pattern}", host.log, re.M)
    ]


def find_rebuild_end(host: Host, start: float) -> float:
    """Ignores the replicas that the node received later, in place of a lost node."""
    matches = re.findall(r"^(\S+) .*Shard \d+-2-\d+ has reached the read point, (\d+) ms", host.log, re.M)
    replicas = [(datetime.fromisoformat(time).timestamp(), int(age_ms) / 1000) for time, age_ms in matches]
    return max(time for time, age in replicas if time - age < start + 30)


def get_percentile(values: list[float], ratio: float) -> float:
    return sorted(values)[math.ceil(ratio * len(values)) - 1]


def get_bounds(host: Host, start: float, end: float, key: str = "cpu") -> tuple[Sample, Sample]:
    samples = [sample for sample in host.samples if start <= sample["time"] <= end and key in sample]
    return samples[0], samples[-1]


def compute_usage(host: Host, start: float, end: float) -> dict[str, float]:
    """Returns shares of the host's CPU time in percent, and rates."""
    first, last = get_bounds(host, start, end)
    seconds = last["time"] - first["time"]
    ticks = [after - before for before, after in zip(first["cpu"], last["cpu"])]
    user, kernel = (after - before for before, after in zip(first.get("process", [0, 0]), last.get("process", [0, 0])))
    busy = sum(ticks) - ticks[3] - ticks[4] - ticks[7]
    shares = {
        "busy": busy,
        "node_user": user,
        "node_kernel": kernel,
        "iowait": ticks[4],
        "steal": ticks[7],
        "idle": ticks[3],
    }
    usage = {name: 100 * value / sum(ticks) for name, value in shares.items()}
    usage["disk_busy"] = (last["disk"]["vda"][2] - first["disk"]["vda"][2]) / seconds / 10
    usage["sent_mbit"] = (last["network"]["eth0"][1] - first["network"]["eth0"][1]) * 8 / seconds / 1e6
    return usage


def has_metrics(host: Host, start: float, end: float) -> bool:
    """A request for metrics times out at an overloaded gateway."""
    return sum(start <= sample["time"] <= end and "metrics" in sample for sample in host.samples) > 1


def compute_metric_deltas(host: Host, start: float, end: float) -> dict[str, float]:
    first, last = get_bounds(host, start, end, "metrics")
    seconds = last["time"] - first["time"]
    return {name: (value - first["metrics"].get(name, 0)) / seconds for name, value in last["metrics"].items()}


def print_usage(label: str, hosts: list[Host], start: float, end: float) -> None:
    usages = [compute_usage(host, start, end) for host in hosts]
    print(f"  {label:24}", *(f"{name} {statistics.mean(usage[name] for usage in usages):.1f}" for name in usages[0]))


def print_phase(title: str, hosts: list[Host], start: float, end: float) -> None:
    print(f"{title}, {end - start:.0f} s")
    for roles in sorted({host.roles for host in hosts}):
        print_usage(roles, [host for host in hosts if host.roles == roles], start, end)
    index_hosts = [host for host in hosts if host.roles == "index" and has_metrics(host, start, end)]
    deltas = [compute_metric_deltas(host, start, end) for host in index_hosts]
    print(f"  index nodes with metrics: {len(deltas)}")
    for name in deltas[0]:
        if re.match("index_cpu|thread_cpu|index_backg|index_copied", name):
            print(f"  per index node and second: {name} {statistics.mean(delta[name] for delta in deltas):.2f}")


def print_finishing_times(label: str, times: list[float], start: float) -> None:
    percentiles = [f"{get_percentile(times, ratio) - start:.0f}" for ratio in (0.001, 0.5, 0.9, 1)]
    print(f"{label}: {len(times)}; first, 50%, 90%, last: {', '.join(percentiles)} s")


def main() -> None:
    output_directory = Path(sys.argv[2])
    hosts = read_hosts(Path(sys.argv[1]), output_directory)
    index_hosts = [host for host in hosts if host.roles == "index"]
    marks = {
        path.name: float(path.read_text())
        for suffix in ("start", "end")
        for path in output_directory.glob(f"*/*.{suffix}")
    }
    start = min(time for host in hosts for time in find_times(host, "Generation 2 .* is building"))
    build_times = [
        time for host in index_hosts for time in find_times(host, r"Shard \d+-2-\d+ has finished its backfill")
    ]
    node_times = {host.name: find_rebuild_end(host, start) for host in index_hosts}
    print_finishing_times("backfills", build_times, start)
    print_finishing_times("index nodes", list(node_times.values()), start)
    print_finishing_times(
        "cutovers", [time for host in hosts for time in find_times(host, "Generation 2 .* is active")], start
    )
    print_phase("load", hosts, marks["load.start"], marks["load.end"])
    print_phase("peak before the rebuild", hosts, start - 60, start)
    print_phase("rebuild under load", hosts, start, start + 480)
    print_phase("rebuild until 90%", hosts, start, get_percentile(list(node_times.values()), 0.9))
    for host in sorted(index_hosts, key=lambda host: node_times[host.name]):
        built = [round(time - start) for time in find_times(host, "has finished its backfill")]
        print_usage(f"{host.name} {node_times[host.name] - start:.0f} {built}", [host], start, start + 480)


if __name__ == "__main__":
    main()
