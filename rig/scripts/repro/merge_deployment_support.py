"""Restores an upgrade_support.Deployment from a backup."""

import subprocess
from pathlib import Path
from typing import Any

from harness import CLI, run_cli
from operator_support import describe_result, log_step, run_parallel
from upgrade_support import Deployment


def run_logged(*arguments: Any, cli: Any = CLI, check: bool = True) -> subprocess.CompletedProcess:
    result = run_cli(*arguments, cli=str(cli), check=check)
    log_step(f"{arguments[0]}: {describe_result(result)}")
    return result


def restore_nodes(deployment: Deployment, backup_directory: Path, clis_by_node: dict | None = None) -> None:
    def restore_node(node: str) -> None:
        directory = deployment.directory / node
        options = ["--config", directory / "cluster.yaml", "--name", node, "--data-dir", directory / "data"]
        run_cli("restore", "--from", backup_directory, *options, "--replace", cli=(clis_by_node or {}).get(node, CLI))

    run_parallel(restore_node, deployment.node_names)
