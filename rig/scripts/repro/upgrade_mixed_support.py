"""Shared code of the scripts that run a `tidemark local` cluster whose nodes have different releases.

TIDEMARK_PREVIOUS_HOME is a built checkout of the earlier release, which is 0.3.0 unless a script names another.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import harness
from operator_support import run_parallel
from upgrade_support import get_previous_home, require_status


def get_previous_cli() -> str:
    return str(get_previous_home() / "bin/tidemark")


class MixedCluster(harness.Cluster):
    """Starts with the earlier release on every node."""

    def __init__(self, *up_options: Any, previous_cli: str | None = None) -> None:
        self.previous_cli = previous_cli or get_previous_cli()
        # Only the current release has --first-port.
        if self.previous_cli == harness.CLI and "TIDEMARK_FIRST_PORT" in os.environ:
            up_options = (*up_options, "--first-port", os.environ["TIDEMARK_FIRST_PORT"])
        super().__init__(*up_options, cli=self.previous_cli)

    def list_nodes(self, region: str | None = None) -> list[str]:
        return [node for node in self.read_endpoints()["nodes"] if region is None or node.rsplit("-", 1)[0] == region]

    def get_node_url(self, node: str) -> str:
        """Node 1 of a region has no gateway, and gets the URL of node 2."""
        region, number = node.rsplit("-", 1)
        return self.get_url(region, max(0, int(number) - 2))

    def send_request(
        self, node: str, method: str, path: str, body: Any = None, timeout: float = 60
    ) -> harness.Response:
        return harness.send_request(method, self.get_node_url(node) + path, body, timeout)

    def require_success(self, node: str, method: str, path: str, body: Any = None) -> Any:
        return require_status(self.send_request(node, method, path, body), 200, 201, 202).body

    def start_node(self, node: str, upgraded: bool) -> None:
        harness.run_cli(
            "local", "start", node, "--dir", self.directory, cli=harness.CLI if upgraded else self.previous_cli
        )

    def delete_data(self, node: str) -> None:
        shutil.rmtree(self.directory / "data" / node)

    def wait_for_green(self, node: str, timeout: float = 120) -> bool:
        path = "/_cluster/health?wait_for_status=green&timeout=2s"
        return bool(harness.wait_until(lambda: self.send_request(node, "GET", path).status == 200, timeout))

    def require_green(self, node: str) -> None:
        if not self.wait_for_green(node):
            raise RuntimeError(f"{node} is not green: {self.send_request(node, 'GET', '/_cluster/health').body}")

    def upgrade_node(self, node: str, awaits_green: bool = True) -> None:
        """Follows the steps of docs/deployment.md#upgrades."""
        self.run_local("stop", node)
        self.start_node(node, upgraded=True)
        if awaits_green:
            self.require_green(node)

    def get_cluster_version(self, node: str) -> str | None:
        body = self.send_request(node, "GET", "/_cluster/health").body
        return body.get("cluster_version") if isinstance(body, dict) else None

    def require_version_raise(self, node: str) -> None:
        if not harness.wait_until(lambda: self.get_cluster_version(node) == "0.5", 60):
            raise RuntimeError(f"cluster_version is {self.get_cluster_version(node)}, expected 0.4")

    def find_leader(self, node: str) -> str | None:
        body = self.send_request(node, "GET", "/_replication", timeout=5).body
        return body.get("leader") if isinstance(body, dict) else None

    def send_bulk(self, node: str, index_name: str, lines: list, query: str = "") -> list[dict]:
        """Returns the item results. A str in lines is sent unchanged."""
        body = "".join((line if isinstance(line, str) else json.dumps(line)) + "\n" for line in lines)
        response = self.require_success(node, "POST", f"/{index_name}/_bulk{query}", body)
        return [next(iter(item.values())) for item in response["items"]]

    def list_error_lines(self, node: str) -> list[str]:
        return [line for line in self.read_log(node).splitlines() if " ERROR " in line or "Exception" in line]

    def upgrade_all_nodes(self) -> None:
        """Stops every node, and starts it with the current release."""
        run_parallel(lambda node: self.run_local("stop", node), self.list_nodes())
        run_parallel(lambda node: self.start_node(node, upgraded=True), self.list_nodes())
        self.require_green("us-east-2")
        self.require_version_raise("us-east-2")

    def restore_node(self, node: str, backup_directory: Path) -> None:
        harness.run_cli(
            "restore",
            "--from",
            backup_directory,
            "--config",
            self.directory / "cluster.yaml",
            "--name",
            node,
            "--data-dir",
            self.directory / "data" / node,
            "--replace",
        )

    def restore_and_recover(self, backup_directory: Path) -> subprocess.CompletedProcess:
        """Follows docs/backup.md#restore in a cluster of one region, whose relays and replicas survive."""
        run_parallel(lambda node: self.run_local("kill", node), self.list_nodes())
        run_parallel(lambda node: self.restore_node(node, backup_directory), self.list_nodes())
        run_parallel(lambda node: self.start_node(node, upgraded=True), self.list_nodes())
        harness.wait_until(lambda: self.find_leader("us-east-2"), 60)
        result = harness.run_cli(
            "recover", "--url", self.get_url(), "--backup", backup_directory, "--to", self.directory, check=False
        )
        print(f"recover exits with {result.returncode}:\n{result.stdout}{result.stderr}", flush=True)
        return result
