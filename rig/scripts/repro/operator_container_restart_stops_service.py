"""A node that restarts in a new container, while another is dead, stops reads and writes.

Each start gets new mount, PID, IPC and UTS namespaces, its own /dev/shm, and the user and the mounts of
cli/src/dist/kubernetes.yaml. The script also restarts every node by /_ready, as a StatefulSet does, and checks that a node
without its acknowledgement marker still waits for the dead one. Needs root, and the tarball: `mvn -q verify -Dmaven.test.skip=true`.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from deployment_support import CheckedClients, SecureDeployment, list_nodes
from harness import PROJECT_DIRECTORY, run_reproduction, wait_until
from operator_support import log_step

USER_ID = 10001
CONTAINER_SCRIPT = f"""
[ -z "$1" ] || cd "$1"
mount -t tmpfs shm /dev/shm
[ -z "$1" ] || mount --no-canonicalize --bind . /dev/shm
cd /
shift
exec setpriv --reuid={USER_ID} --regid={USER_ID} --clear-groups --no-new-privs --bounding-set=-all "$@"
"""


class ContainerDeployment(SecureDeployment):
    """`host_directory` is on a tmpfs, and has the directory that each node's machine mounts into its containers."""

    host_directory: Path

    def start_container(self, node: str, mounted_directory: Path | None) -> None:
        self.directory.chmod(0o755)
        owned_paths = [self.directory / node]
        if mounted_directory:
            mounted_directory.mkdir(exist_ok=True)
            owned_paths.append(mounted_directory)
        subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", *owned_paths], check=True)
        namespaces = ("unshare", "--mount", "--ipc", "--uts", "--pid", "--mount-proc", "--kill-child")
        self.start_node(node, launcher=(*namespaces, "sh", "-ec", CONTAINER_SCRIPT, "sh", mounted_directory or ""))

    def start_pod(self, node: str) -> None:
        self.start_container(node, self.host_directory / node)

    def stop_container(self, node: str, signal_number: int) -> None:
        """Signals the container's first process, because unshare forwards no signal."""
        self.balanced_nodes = self.balanced_nodes - {node}
        time.sleep(1 if signal_number == signal.SIGTERM else 0)
        pid = self.processes[node].pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal_number)
        self.processes[node].wait(60)

    def wait_until_ready(self, node: str) -> None:
        if not wait_until(lambda: self.send_request(node, "GET", "/_ready").status == 200, 90):
            raise RuntimeError(f"{node} is not ready after 90 s")
        self.balanced_nodes = self.balanced_nodes | {node}

    def is_serving(self, node: str) -> bool:
        return self.send_request(node, "PUT", "/probes/_doc/1?timeout=2s&refresh=true", {}).status in (200, 201)

    def read_log(self, node: str) -> str:
        return (self.directory / f"{node}.log").read_text()


def restart_each_pod(deployment: ContainerDeployment, nodes: list[str]) -> list[str]:
    violations = []
    for node in reversed(nodes):
        deployment.stop_container(node, signal.SIGTERM)
        start_time = time.monotonic()
        deployment.start_pod(node)
        deployment.wait_until_ready(node)
        health = deployment.send_request(node, "GET", "/_cluster/health").body
        log_step(f"{node} is ready after {time.monotonic() - start_time:.1f} s; problems: {health['problems']}")
        if health["unassigned_shards"]:
            violations.append(f"{node} is ready before it has reported its replicas: {health}")
    return violations


def restart_beside_dead_node(deployment: ContainerDeployment) -> list[str]:
    violations = []
    deployment.stop_container("east-3", signal.SIGKILL)
    deployment.stop_container("east-2", signal.SIGKILL)
    start_time = time.monotonic()
    deployment.start_pod("east-2")
    if wait_until(lambda: deployment.is_serving("east-1"), 60):
        log_step(f"with the host's directory, service resumed after {time.monotonic() - start_time:.1f} s")
    else:
        violations.append("with the host's directory, no write became searchable within 60 s")

    deployment.stop_container("east-2", signal.SIGKILL)
    deployment.start_container("east-2", None)
    if wait_until(lambda: deployment.is_serving("east-1"), 30):
        violations.append("without its acknowledgement marker, east-2 voted while east-3 was dead")
    if "has lost its acknowledgement marker" not in deployment.read_log("east-2"):
        violations.append("east-2 logged no warning about its lost acknowledgement marker")

    deployment.start_container("east-3", Path(tempfile.mkdtemp(dir=deployment.directory)))
    deployment.wait_for_green(list_nodes("east"))
    directory_type = subprocess.check_output(["stat", "-f", "-c", "%T", deployment.directory], text=True).strip()
    if directory_type != "tmpfs" and "is not a tmpfs" not in deployment.read_log("east-3"):
        violations.append("east-3 keeps its acknowledgement marker on a disk that is mounted over /dev/shm")
    return violations


def reproduce() -> list[str]:
    nodes = list_nodes("east")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as host_directory:
        with ContainerDeployment(PROJECT_DIRECTORY, nodes) as deployment:
            deployment.host_directory = Path(host_directory)
            deployment.deploy_nodes(nodes, PROJECT_DIRECTORY, start=False)
            for node in nodes:
                deployment.start_pod(node)
            deployment.bootstrap_home(nodes[0])
            deployment.wait_for_green(nodes)
            deployment.create_index("east-1")
            deployment.create_index("east-1", "probes")
            with CheckedClients(deployment) as clients:
                violations = restart_each_pod(deployment, nodes)
                if clients.failures:
                    violations.append(f"requests failed during the rolling restart: {dict(clients.failures)}")
                violations += restart_beside_dead_node(deployment)
            clients.check_documents(*nodes)
            return violations + clients.violations


run_reproduction(reproduce)
