"""Injects random faults into five regions at once, beside `tidemark bench` and `tidemark audit`. Needs root.

Each region has three nodes on loop volumes, and gets one fault after another: the next starts once it is green. No
fault is skipped, and none disconnects a region, so the limit of 3 s holds throughout. Writers use the gateways that
get faults. 10% of the channel's messages are reordered and 10% duplicated. The audit rebuilds its index again and
again, and bench rebuilds the listings once.

The audit judges lag, from each acknowledgement. Bench counts from the time at which a write was scheduled, which
includes its wait in a paused gateway, so its own limit is 60 s. With --control, the load runs without faults, and
both have the limit of 3 s.

The audit reads only its own index, so probes search the listings. Every region must answer them at least every 3 s, and
no gateway without a fault may return a server error.
"""

import argparse
import collections
import itertools
import math
import random
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Iterator

from five_region_faults import Fault, FaultInjector
from harness import CLI, Cluster, run_cli, run_reproduction, send_request, wait_until
from library_support import (
    describe_response,
    get_health,
    is_running,
    require_condition,
    run_command,
    start_cluster_on_volumes,
)
from partition_support import enter_network_namespace

REGIONS = ["us-east", "us-west", "eu", "ap", "au"]
NODES = [f"{region}-{number}" for region in REGIONS for number in (1, 2, 3)]
MAX_LAG_SECONDS = 3
MAX_WRITE_OUTAGE_SECONDS = 10
RECOVERY_TIMEOUT_SECONDS = 120
WARM_UP_SECONDS = 40
MAX_FAULT_SECONDS = 20
MIN_FAULT_COUNTS = {"all": 100, "leader": 10}
MIN_COUNT_PER_KIND = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--duration", type=int, default=540, help="seconds of faults")
    parser.add_argument("--write-rate", type=int, required=True, help="bench's writes per second")
    parser.add_argument("--search-rate", type=int, required=True, help="bench's searches per second")
    parser.add_argument("--listings", type=int, default=200_000)
    parser.add_argument("--output-directory", type=Path, help="receives the reports, the history and the nodes' logs")
    parser.add_argument("--control", action="store_true", help="inject no faults")
    return parser.parse_args()


def log_event(message: str) -> None:
    """Prints message with the time of day in UTC, as the nodes' logs have it."""
    now = time.time()
    print(f"{time.strftime('%T', time.gmtime(now))}.{int(now % 1 * 1000):03} {message}\n", end="", flush=True)


def is_green(cluster: Cluster, region: str) -> bool:
    return all(get_health(url)["status"] == "green" for url in cluster.read_endpoints()["regions"][region]["gateways"])


class Campaign:
    def __init__(self, injector: FaultInjector, seed: int) -> None:
        self.injector, self.cluster, self.seed = injector, injector.cluster, seed
        self.stop_event = threading.Event()
        self.fault_labels: list[str] = []
        self.violations: list[str] = []
        self.green_times = dict.fromkeys(NODES, 0.0)  # by node: when its last fault was over
        self.answer_times: dict[str, list[float]] = {region: [] for region in REGIONS}
        self.probe_stop_event = threading.Event()

    def run_probes(self, region: str, gateway_index: int) -> None:
        node, url = f"{region}-{gateway_index + 2}", self.cluster.get_url(region, gateway_index)
        while not self.probe_stop_event.wait(0.2):
            start_time = time.time()
            response = send_request("GET", f"{url}/listings/_search?size=1", timeout=MAX_LAG_SECONDS)
            if response.status == 200:
                self.answer_times[region].append(time.time())
            elif response.status != 429 and start_time > self.green_times[node]:
                log_event(f"probe of {node}: {describe_response(response)}")
                self.violations.append(f"{node} had no fault, and failed a search with status {response.status}")

    @contextmanager
    def probe_listings(self) -> Iterator[None]:
        start_time = time.time()
        with ThreadPoolExecutor(2 * len(REGIONS)) as executor:
            futures = [executor.submit(self.run_probes, region, index) for region in REGIONS for index in (0, 1)]
            try:
                yield
            finally:
                end_time = time.time()
                self.probe_stop_event.set()
        for future in futures:
            future.result()
        for region, times in self.answer_times.items():
            for previous_time, next_time in itertools.pairwise(sorted([start_time, *times, end_time])):
                if next_time - previous_time > MAX_LAG_SECONDS:
                    since = time.strftime("%T", time.gmtime(previous_time))
                    self.violations.append(
                        f"{region} answered no search for {next_time - previous_time:.1f} s from {since}"
                    )

    def find_leader(self) -> str:
        return require_condition(wait_until(self.cluster.get_leader, 10), "a green home has a leader")

    def run_region_faults(self, region: str) -> None:
        generator = random.Random(f"{self.seed} {region}")
        kinds: list[str] = []
        while not self.stop_event.wait(generator.uniform(0.5, 3)):
            kinds = kinds or generator.sample(list(self.injector.actions), len(self.injector.actions))
            kind, node = kinds.pop(), f"{region}-{generator.randint(1, 3)}"
            leader = self.find_leader() if region == REGIONS[0] and kind != "partition_link" else None
            node = leader if generator.random() < 0.7 and leader else node
            direction = generator.choice(["both", "both", "inbound", "outbound"])
            fault = Fault(kind, region, node, round(generator.uniform(2, MAX_FAULT_SECONDS), 1), direction)
            self.fault_labels += ["all", kind, *["leader"] * (node == leader)]
            log_event(f"start {fault}{' on the leader' * (node == leader)}")
            if kind != "partition_link":
                self.green_times[node] = math.inf
            self.injector.run_fault(fault)
            log_event(f"end {kind} {node}")
            self.wait_for_recovery(fault)

    def wait_for_recovery(self, fault: Fault) -> None:
        time.sleep(1)  # Health shows a restarted node only after its first report.
        if wait_until(lambda: is_green(self.cluster, fault.region), RECOVERY_TIMEOUT_SECONDS):
            log_event(f"green {fault.region}")
            self.green_times[fault.node] = min(self.green_times[fault.node], time.time())
        else:
            self.violations.append(f"not green after {fault}: {get_health(self.cluster.get_url(fault.region))}")
            self.stop_event.set()

    def run_faults(self, duration: float) -> None:
        with ThreadPoolExecutor(len(REGIONS)) as executor:
            futures = [executor.submit(self.run_region_faults, region) for region in REGIONS]
            for future in futures:
                future.add_done_callback(lambda _: self.stop_event.set())
            try:
                self.stop_event.wait(duration)
            finally:
                self.stop_event.set()
        for future in futures:
            future.result()

    def require_enough_faults(self) -> None:
        counts = collections.Counter(self.fault_labels)
        min_counts = dict.fromkeys(self.injector.actions, MIN_COUNT_PER_KIND) | MIN_FAULT_COUNTS
        require_condition(counts >= collections.Counter(min_counts), f"at least {min_counts} faults, got {counts}")


def start_tool(stack: ExitStack, output_directory: Path, tool: str, *options: Any) -> subprocess.Popen:
    log_file = stack.enter_context((output_directory / f"{tool}.log").open("w"))
    command = [CLI, tool, *map(str, options)]
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    stack.callback(process.kill)
    return process


def check_audit_lag(report: str) -> list[str]:
    """Applies the limit to the lag that the audit reports. Its own check also allows a second for a slow response."""
    rows = re.findall(r"^ *([\d.]+s) +[\d.]+s +(\S+) ([\d.]+)s ", report, re.MULTILINE)
    require_condition(rows, "the audit reports its lag")
    log_event(f"max lag: {max(float(lag) for _, _, lag in rows)} s")
    return [f"{lag} s of lag in {region} from {start}" for start, region, lag in rows if float(lag) >= MAX_LAG_SECONDS]


def check_write_outages(report: str) -> list[str]:
    outages = re.findall(r"^ *[\d.]+s .* ([\d.]+)s +\d+ +\d+ +\d+ *$", report, re.MULTILINE)
    max_outage = max(map(float, outages))
    log_event(f"max write outage: {max_outage} s")
    return [f"no write was saved for {max_outage} s"] if max_outage > MAX_WRITE_OUTAGE_SECONDS else []


def run_campaign() -> list[str]:
    arguments = parse_arguments()
    output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="tidemark-campaign-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    log_event(f"seed {arguments.seed}, output in {output_directory}")
    up_options = ["--reorder", 0.1, "--duplicate", 0.1, "--heap", "2g", "--set", "channel.retention_bytes=512mb"]
    with ExitStack() as stack:
        cluster, volumes = stack.enter_context(
            start_cluster_on_volumes(NODES, "", *up_options, size_mb=8192, mount_options="loop,discard")
        )
        stack.callback(run_command, "cp", "-r", cluster.directory / "logs", output_directory)
        campaign = Campaign(FaultInjector(cluster, volumes), arguments.seed)
        with ThreadPoolExecutor(len(NODES)) as executor:  # Gives each node its group id.
            list(executor.map(lambda node: cluster.run_local("stop", node), NODES))
            list(executor.map(campaign.injector.start_node, NODES))
        require_condition(wait_until(lambda: all(is_green(cluster, region) for region in REGIONS), 120), "green health")

        bench_options = ["--dir", cluster.directory, "--listings", arguments.listings, "--shards", 3]
        bench_options += ["--state", cluster.directory / "listings.state"]
        run_cli("bench", *bench_options, "--load-only")
        # The load outlasts the last fault and the recovery from it.
        load_duration = f"{arguments.duration + (0 if arguments.control else MAX_FAULT_SECONDS + 20)}s"
        bench_options += ["--skip-load", "--traffic-seed", arguments.seed, "--csv", output_directory / "bench.csv"]
        bench_options += ["--write-rate", arguments.write_rate, "--search-rate", arguments.search_rate]
        bench_options += ["--warm-up", f"{WARM_UP_SECONDS}s", "--duration", load_duration]
        bench_options += ["--rebuild-at", f"{arguments.duration // 4}s", "--rebuild-source", "home"]
        bench_options += [] if arguments.control else ["--allow-failures", "--max-lag", "60s"]
        audit_options = ["--endpoints", cluster.directory / "endpoints.json", "--output", output_directory]
        audit_options += ["--seed", arguments.seed, "--duration", load_duration, "--write-rate", 200, "--read-rate", 20]
        processes = {"bench": start_tool(stack, output_directory, "bench", *bench_options)}
        time.sleep(WARM_UP_SECONDS)
        processes["audit"] = start_tool(stack, output_directory, "audit", *audit_options)
        audit_log = output_directory / "audit.log"
        require_condition(wait_until(lambda: "recording index" in audit_log.read_text(), 60), "the audit starts")
        with campaign.probe_listings():
            (time.sleep if arguments.control else campaign.run_faults)(arguments.duration)
            log_event(f"faults: {dict(collections.Counter(campaign.fault_labels))}")

        violations = list(dict.fromkeys(campaign.violations))
        for tool, process in processes.items():
            if process.wait() != 0:
                violations.append(f"{tool} exited with {process.returncode}; see {output_directory}/{tool}.log")
        violations += check_audit_lag(audit_log.read_text()) + check_write_outages(audit_log.read_text())
        violations += [f"{node} has exited" for node in NODES if not is_running(cluster, node)]
        verification = send_request("POST", f"{cluster.get_url()}/listings/_verify", timeout=120)
        if verification.status != 200 or not verification.body["clean"]:
            violations.append(f"verify is not clean: {verification.body}")
        if not violations and not arguments.control:
            campaign.require_enough_faults()
        return violations


if __name__ == "__main__":
    enter_network_namespace()
    run_reproduction(run_campaign)
