"""Helpers of the scripts that reboot home's log nodes while us-west cannot report its topology to them.

Rebooted log nodes elect no leader before another region has reported it. By default a third region does that. A script kills its
nodes before the snapshot, and starts them once no holder of a later write is reachable, so they know nothing of the lost history.
With --two-regions there is none, and the log nodes start with --force-recovery, as docs/recovery.md says.
"""

import os
import subprocess
import sys
from contextlib import ExitStack

from harness import CLI, Cluster
from homelog_support import get_data_directory
from operator_support import start_nodes

HAS_TWO_REGIONS = "--two-regions" in sys.argv
REGION_COUNT = 2 if HAS_TWO_REGIONS else 3
THIRD_REGION_NODES = [] if HAS_TWO_REGIONS else ["eu-1", "eu-2", "eu-3"]


def start_forced_node(cluster: Cluster, stack: ExitStack, node: str) -> subprocess.Popen:
    """The process runs until stack closes. `tidemark local` does not know it."""
    log_file = stack.enter_context(open(cluster.directory / f"logs/{node}.log", "a"))
    process = subprocess.Popen(
        [CLI, "node", "--config", cluster.directory / "cluster.yaml", "--name", node]
        + ["--data-dir", get_data_directory(cluster, node), "--force-recovery"],
        env={**os.environ, "TIDEMARK_JAVA_OPTS": "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1"},
        stdout=log_file,
        stderr=log_file,
    )
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def start_rebooted_nodes(cluster: Cluster, stack: ExitStack, log_nodes: list[str]) -> None:
    if HAS_TWO_REGIONS:
        for node in log_nodes:
            start_forced_node(cluster, stack, node)
    else:
        start_nodes(cluster, log_nodes)
