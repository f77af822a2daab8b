"""Helpers of the partition_* reproduction scripts: a cluster in which packets between any two nodes can be dropped.

The scripts need root, `unshare`, `ip` and `nft` (Debian's nftables). Each runs in a new network namespace that has only a
loopback interface and ends with its last process. Every node has its own loopback address and its own group id, by which
the firewall rules of that namespace identify the source of a connection. Client connections are never dropped.
"""

import itertools
import os
import re
import shutil
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path
from typing import Any, Iterable

from harness import CLI, Response, send_request
from operator_support import bootstrap_home
from history_support import get_ack_marker_directory, require_condition, require_status, wait_for_green

HOME_REGION = "east"
HTTP_PORT, TRANSPORT_PORT, RAFT_PORT = 9401, 9402, 9403
FIRST_GROUP_ID = 52000
JAVA_OPTIONS = "-Xms64m -Xmx512m -XX:-AlwaysPreTouch -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"
ALL_ROLES = "log, relay, index, gateway"
REGION_ROLES = "relay, index, gateway"


def enter_network_namespace() -> None:
    """Executes the current script again in a new network namespace, unless it has already done so."""
    if os.environ.get("TIDEMARK_NAMESPACE_PID") != str(os.getpid()):
        os.environ["TIDEMARK_NAMESPACE_PID"] = str(os.getpid())
        if (
            not all(map(shutil.which, ("unshare", "ip", "nft")))
            or subprocess.run(["unshare", "--net", "true"]).returncode
        ):
            print("SETUP FAILED: this script needs root, unshare, ip and nft")
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def create_nodes(region: str, roles: str, node_count: int = 3, prefix: str = "") -> dict[str, str]:
    """Returns the roles of the nodes REGION-PREFIX1 and following."""
    return {f"{region}-{prefix}{number}": roles for number in range(1, node_count + 1)}


def get_region(node: str) -> str:
    return node.rsplit("-", 1)[0]


class PartitionedCluster:
    """A cluster of `tidemark node` processes, as a context manager. Call enter_network_namespace first."""

    def __init__(self, roles_by_node: dict[str, str], settings: dict[str, Any] | None = None) -> None:
        interfaces = subprocess.run(
            ["ip", "-o", "link", "show", "up"], capture_output=True, text=True, check=True
        ).stdout
        if len(interfaces.splitlines()) != 1 or "TIDEMARK_NAMESPACE_PID" not in os.environ:
            raise RuntimeError("the process is not in a private network namespace")
        self.roles_by_node, self.settings = roles_by_node, settings or {}
        self.numbers = {node: number for number, node in enumerate(roles_by_node, 1)}
        self.directory = Path(tempfile.mkdtemp(prefix="tidemark-repro-"))
        self.processes: dict[str, subprocess.Popen] = {}

    def __enter__(self) -> "PartitionedCluster":
        lines = [f"cluster_id: partition-{uuid.uuid4()}", f"home: {HOME_REGION}", "nodes:"]
        for node, roles in self.roles_by_node.items():
            ports = (
                f"port: {TRANSPORT_PORT}"
                + f", raft_port: {RAFT_PORT}" * ("log" in roles)
                + f", http_port: {HTTP_PORT}" * ("gateway" in roles)
            )
            lines.append(
                f"  - {{name: {node}, region: {get_region(node)}, host: {self.get_host(node)}, roles: [{roles}], {ports}}}"
            )
        lines += ["settings:", *(f"  {key}: {value}" for key, value in self.settings.items())] if self.settings else []
        (self.directory / "cluster.yaml").write_text("\n".join(lines) + "\n")
        (self.directory / "logs").mkdir()
        self.run_nft(
            [
                "add table ip partition",
                "flush table ip partition",
                "add chain ip partition sources { type filter hook output priority 0; }",
                "add chain ip partition cuts { type filter hook input priority 0; }",
                *(
                    f"add rule ip partition sources ct direction original meta skgid {FIRST_GROUP_ID + number} ct mark set {number}"
                    for number in self.numbers.values()
                ),
            ]
        )
        try:
            for node in self.roles_by_node:
                self.start_node(node)
            bootstrap_home(self.get_url(self.list_nodes("gateway")[0]))
            self.wait_for_green(120)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        for node in self.processes:
            self.kill_node(node)
            shutil.rmtree(get_ack_marker_directory(self.directory, node), ignore_errors=True)
        if os.environ.get("KEEP_CLUSTER"):
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_node(self, node: str) -> None:
        with open(self.directory / f"logs/{node}.log", "a") as log_file:
            self.processes[node] = subprocess.Popen(
                [
                    CLI,
                    "node",
                    "--config",
                    self.directory / "cluster.yaml",
                    "--name",
                    node,
                    "--data-dir",
                    self.directory / "data" / node,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=FIRST_GROUP_ID + self.numbers[node],
                env={**os.environ, "TIDEMARK_JAVA_OPTS": f"{JAVA_OPTIONS} {os.environ.get('TIDEMARK_JAVA_OPTS', '')}"},
            )

    def kill_node(self, node: str) -> None:
        self.processes[node].kill()
        self.processes[node].wait()

    def run_nft(self, commands: list[str]) -> None:
        subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def cut_links(
        self,
        sources: Iterable[str],
        destinations: Iterable[str],
        one_way: bool = False,
        port: int | None = None,
        max_packet_bytes: int = 0,
    ) -> None:
        """Drops the packets above max_packet_bytes from sources to destinations and, unless one_way, back. A port limits that to its connections."""
        pairs = [pair for pair in itertools.product(sources, destinations) if pair[0] != pair[1]]
        pairs += [] if one_way else [pair[::-1] for pair in pairs]
        rule = f"add rule ip partition cuts meta length > {max_packet_bytes}" + (
            f" meta l4proto tcp ct original proto-dst {port}" if port else ""
        )
        self.run_nft(
            [
                command
                for source, destination in pairs
                for command in (
                    f"{rule} ct direction original ct mark {self.numbers[source]} ip daddr {self.get_host(destination)} drop",
                    f"{rule} ct direction reply ct mark {self.numbers[destination]} ip saddr {self.get_host(source)} drop",
                )
            ]
        )

    def block_connections(self, sources: Iterable[str], destinations: Iterable[str]) -> None:
        """Drops the connections that sources open to destinations, as a stateful firewall does. Those opened in the other direction work."""
        self.run_nft(
            [
                f"add rule ip partition cuts ct mark {self.numbers[source]} ct original ip daddr {self.get_host(destination)} drop"
                for source, destination in itertools.product(sources, destinations)
                if source != destination
            ]
        )

    def heal_links(self) -> None:
        self.run_nft(["flush chain ip partition cuts"])

    def get_host(self, node: str) -> str:
        return f"127.0.1.{self.numbers[node]}"

    def get_url(self, node: str) -> str:
        return f"http://{self.get_host(node)}:{HTTP_PORT}"

    def list_nodes(self, role: str = "", region: str | None = None) -> list[str]:
        return [
            node for node, roles in self.roles_by_node.items() if role in roles and region in (None, get_region(node))
        ]

    def read_log(self, node: str) -> str:
        return (self.directory / f"logs/{node}.log").read_text(errors="replace")

    def find_leader(self) -> str | None:
        for node in self.list_nodes("gateway"):
            response = send_request("GET", f"{self.get_url(node)}/_replication", timeout=5)
            if response.status == 200 and response.body.get("leader"):
                return response.body["leader"]
        return None

    def find_source_relay(self, region: str) -> str | None:
        """Returns the first relay of region that subscribes to a log node."""
        return next(
            (
                node
                for node in self.list_nodes("relay", region)
                if re.findall(r"receiving from (\w+)", self.read_log(node))[-1:] == ["log"]
            ),
            None,
        )

    def send_write(self, gateway: str, timeout: int = 5, index: str = "listings") -> Response:
        return send_request(
            "POST", f"{self.get_url(gateway)}/{index}/_doc?timeout={timeout}s", {"price": 1}, timeout=timeout + 5
        )

    def get_health(self, gateway: str) -> dict:
        return require_status(send_request("GET", f"{self.get_url(gateway)}/_cluster/health", timeout=10), 200).body

    def wait_for_leader(self, timeout: float = 30) -> str:
        return require_condition(self.find_leader, timeout, "a leader")

    def wait_for_green(self, timeout: float = 60) -> None:
        for node in self.list_nodes("gateway"):
            wait_for_green(self.get_url(node), timeout)
