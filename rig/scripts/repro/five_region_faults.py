"""The faults of five_region_campaign.py. They need root, and a private network namespace."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable, NamedTuple

from harness import CLI, Cluster
from library_support import Volume, delete_ack_marker, require_condition, run_command, simulate_power_loss
from partition_support import FIRST_GROUP_ID


class Fault(NamedTuple):
    kind: str
    region: str
    node: str
    duration: float  # seconds
    direction: str  # of a partition: both, inbound or outbound


class FaultInjector:
    """Runs one fault at a time in each region. Each node has its own group id, which identifies its connections."""

    def __init__(self, cluster: Cluster, volumes: dict[str, Volume]) -> None:
        self.cluster, self.volumes = cluster, volumes
        self.numbers = {node: number for number, node in enumerate(volumes, 1)}
        self.link_lock = threading.Lock()  # `local heal` ends every cut, so cuts of links must not overlap.
        self.actions: dict[str, Callable[[Fault], None]] = {
            "kill": self.kill_node,
            "pause": self.pause_node,
            "power_loss": self.cut_power,
            "empty_disk": self.empty_disk,
            "old_disk": self.restore_old_disk,
            "partition_node": self.partition_node,
            "partition_link": self.partition_link,
        }
        run_command("nft", "add table ip faults")
        run_command("nft", "add chain ip faults sources { type filter hook output priority 0; }")
        for number in self.numbers.values():
            source = f"ct direction original meta skgid {FIRST_GROUP_ID + number}"
            run_command("nft", f"add rule ip faults sources {source} ct mark set {number}")
            run_command("nft", f"add chain ip faults node{number} {{ type filter hook input priority 0; }}")

    def run_fault(self, fault: Fault) -> None:
        self.actions[fault.kind](fault)

    def start_node(self, node: str) -> None:
        command = [CLI, "local", "start", node, "--dir", str(self.cluster.directory)]
        result = subprocess.run(command, capture_output=True, text=True, group=FIRST_GROUP_ID + self.numbers[node])
        require_condition(result.returncode == 0, f"{node} starts; output={result.stdout + result.stderr!r}")

    def kill_node(self, fault: Fault) -> None:
        os.kill(self.cluster.get_pid(fault.node), signal.SIGKILL)
        time.sleep(fault.duration)
        self.start_node(fault.node)

    def pause_node(self, fault: Fault) -> None:
        self.run_while_paused(fault.node, lambda: time.sleep(fault.duration))

    def cut_power(self, fault: Fault) -> None:
        """A machine without power closes no connection, so the node's packets are dropped meanwhile."""
        self.drop_packets(fault.node, "both")
        simulate_power_loss(self.cluster, {fault.node: self.volumes[fault.node]})
        time.sleep(fault.duration)
        self.accept_packets(fault.node)
        self.start_node(fault.node)

    def empty_disk(self, fault: Fault) -> None:
        self.cluster.run_local("kill", fault.node)
        self.delete_data(fault.node)
        delete_ack_marker(self.cluster, fault.node)
        time.sleep(fault.duration)
        self.start_node(fault.node)

    def restore_old_disk(self, fault: Fault) -> None:
        """Restarts the node on a copy of its disk that is fault.duration seconds old."""
        data_directory = self.volumes[fault.node].mount_point
        copy_directory = self.cluster.directory / f"old-disk-{fault.node}"
        self.run_while_paused(fault.node, lambda: run_command("cp", "-a", data_directory, copy_directory))
        time.sleep(fault.duration)
        self.cluster.run_local("kill", fault.node)
        self.delete_data(fault.node)
        run_command("cp", "-a", "--no-target-directory", copy_directory, data_directory)
        run_command("sync", "--file-system", data_directory)
        shutil.rmtree(copy_directory)
        self.start_node(fault.node)

    def partition_node(self, fault: Fault) -> None:
        self.drop_packets(fault.node, fault.direction)
        time.sleep(fault.duration)
        self.accept_packets(fault.node)

    def partition_link(self, fault: Fault) -> None:
        """Cuts the link between home and the fault's region; for home itself, its link to the farthest region."""
        home, *distant_regions = self.cluster.read_endpoints()["regions"]
        region = distant_regions[-1] if fault.region == home else fault.region
        arguments = {
            "both": [region, home],
            "inbound": [home, region, "--one-way"],
            "outbound": [region, home, "--one-way"],
        }
        with self.link_lock:
            self.cluster.run_local("cut", *arguments[fault.direction])
            time.sleep(fault.duration)
            self.cluster.run_local("heal")

    def run_while_paused(self, node: str, action: Callable[[], None]) -> None:
        pid = self.cluster.get_pid(node)
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(0.1)  # Lets the system calls that are in progress end.
            action()
        finally:
            os.kill(pid, signal.SIGCONT)

    def delete_data(self, node: str) -> None:
        paths: list[Path] = list(self.volumes[node].mount_point.iterdir())
        run_command("rm", "-rf", *paths)

    def drop_packets(self, node: str, direction: str) -> None:
        """Drops the packets between node and all other nodes. Clients still reach its gateway."""
        configuration = (self.cluster.directory / "cluster.yaml").read_text()
        entry = next(entry for entry in configuration.split("name: ") if re.match(rf"\"?{node}\b", entry))
        ports = ", ".join(re.findall(r"\b(?:raft_)?port: (\d+)", entry))
        opened, accepted = f"ct mark {self.numbers[node]}", f"meta l4proto tcp ct original proto-dst {{ {ports} }}"
        matches = {
            "inbound": [f"{opened} ct direction reply", f"{accepted} ct direction original"],
            "outbound": [f"{opened} ct direction original", f"{accepted} ct direction reply"],
        }
        selected_matches = matches.get(direction, matches["inbound"] + matches["outbound"])
        rules = [f"add rule ip faults node{self.numbers[node]} {match} drop" for match in selected_matches]
        run_command("nft", "; ".join(rules))

    def accept_packets(self, node: str) -> None:
        run_command("nft", f"flush chain ip faults node{self.numbers[node]}")
