"""Helpers of the library_* reproduction scripts: loop volumes, disk faults and power loss. They need root."""

import base64
import fcntl
import getpass
import hashlib
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, Iterable, Iterator

from harness import Cluster, Response, send_request, wait_until

INDEX = "listings"
LOG_NODES = ["us-east-1", "us-east-2", "us-east-3"]
LOOP_DEVICE_MAJOR = 7
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2
START_TIME = time.monotonic()


def log_step(message: str) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def require_condition(condition: Any, description: str) -> Any:
    """Returns condition if it is truthy, and otherwise fails the setup."""
    if not condition:
        raise RuntimeError(f"setup condition not met: {description}")
    return condition


def run_command(*arguments: Any) -> None:
    result = subprocess.run([*map(str, arguments)], capture_output=True, text=True, timeout=120)
    require_condition(result.returncode == 0, f"{arguments} exits with 0; stderr={result.stderr!r}")


def fill_file_system(mount_point: Path) -> Path:
    """Appends to a file until the file system at mount_point returns ENOSPC, and returns that file."""
    require_condition(os.path.ismount(mount_point), f"{mount_point} is a mount point")
    path = mount_point / "filler"
    for block_bytes in (1 << 20, 4096):
        with suppress(OSError), open(path, "ab", buffering=0) as file:
            for _ in range(2048):
                file.write(bytes(block_bytes))
    return path


class Volume:
    """A file system on a loop device, as a context manager.

    With is_thin, the image is a sparse file in a tmpfs of its own, like a thin-provisioned volume in its pool.
    """

    def __init__(
        self,
        pool_directory: Path,
        mount_point: Path,
        size_mb: int = 320,
        is_thin: bool = False,
        mkfs_command: tuple = ("mkfs.ext4", "-q", "-b", "4096", "-m", "0"),
        mount_options: str = "loop",
    ) -> None:
        self.pool_directory = pool_directory
        self.image = pool_directory / "volume.img"
        self.mount_point = mount_point
        self.size_mb = size_mb
        self.is_thin = is_thin
        self.mkfs_command = mkfs_command
        self.mount_options = mount_options

    def __enter__(self) -> "Volume":
        self.pool_directory.mkdir(parents=True)
        self.mount_point.mkdir(parents=True)
        try:
            if self.is_thin:
                run_command("mount", "-t", "tmpfs", "-o", f"size={self.size_mb + 8}m", "tmpfs", self.pool_directory)
            run_command("truncate", "-s", f"{self.size_mb}M", self.image)
            run_command(*self.mkfs_command, self.image)
            if self.is_thin:
                self.allocate_metadata_blocks()
            self.mount_image()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        for path in (self.mount_point, self.pool_directory):
            subprocess.run(["umount", "--lazy", path], capture_output=True)

    def allocate_metadata_blocks(self) -> None:
        """Allocates every used ext4 block in the pool, so that a full pool fails only writes of file data."""
        description = subprocess.run(["dumpe2fs", self.image], capture_output=True, text=True, check=True).stdout
        free_lists = ",".join(re.findall(r"^  Free blocks: (.*)$", description, re.MULTILINE))
        next_block = 0
        with self.image.open("r+b") as file:
            for first_block, last_block in re.findall(r"(\d+)-(\d+)", free_lists):
                if int(first_block) > next_block:
                    os.posix_fallocate(file.fileno(), next_block * 4096, (int(first_block) - next_block) * 4096)
                next_block = int(last_block) + 1

    def mount_image(self) -> None:
        run_command("mount", "-o", self.mount_options, self.image, self.mount_point)

    def discard_unsynced_writes(self) -> None:
        """Shuts the file system down without flushing its page cache or journal, as xfstests does for a crash."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            # On any other directory, the ioctl would shut down the enclosing file system.
            is_loop_device = os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
            require_condition(
                is_loop_device and os.path.ismount(self.mount_point), f"{self.mount_point} is a loop mount"
            )
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self) -> None:
        is_unmounted = wait_until(
            lambda: subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0, 30
        )
        require_condition(is_unmounted, f"{self.mount_point} is unmounted within 30 s")
        self.mount_image()


@contextmanager
def start_cluster_on_volumes(
    nodes: list[str], subdirectory: str, *up_options: Any, **volume_options: Any
) -> Iterator[tuple[Cluster, dict[str, Volume]]]:
    """Starts a cluster in which subdirectory of the data directory of each of nodes is a Volume."""
    cluster = Cluster(*up_options)
    with ExitStack() as stack:
        stack.push(cluster)  # Deletes the directory again once the volumes are unmounted.
        volumes = {
            node: stack.enter_context(
                Volume(
                    cluster.directory / "pools" / node,
                    cluster.directory / "data" / node / subdirectory,
                    **volume_options,
                )
            )
            for node in nodes
        }
        yield stack.enter_context(cluster), volumes


def delete_ack_marker(cluster: Cluster, node: str) -> None:
    cluster_id = re.search(r"cluster_id: (\S+)", (cluster.directory / "cluster.yaml").read_text()).group(1)
    digest = hashlib.md5(f"{getpass.getuser()}\n{cluster_id}\n{node}".encode()).digest()
    shutil.rmtree(f"/dev/shm/tidemark-{uuid.UUID(bytes=digest, version=3)}", ignore_errors=True)


def is_running(cluster: Cluster, node: str) -> bool:
    with suppress(OSError):
        command_line = Path(f"/proc/{cluster.get_pid(node)}/cmdline").read_text()
        return node in command_line and str(cluster.directory) in command_line
    return False


def simulate_power_loss(cluster: Cluster, volumes: dict[str, Volume]) -> None:
    """Ends the nodes of volumes at once, and discards their unsynced writes, page caches and acknowledgement markers."""
    pids = [cluster.get_pid(node) for node in volumes if is_running(cluster, node)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for volume in volumes.values():
        volume.discard_unsynced_writes()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for node, volume in volumes.items():
        volume.remount_image()
        delete_ack_marker(cluster, node)


def start_nodes(cluster: Cluster, nodes: Iterable[str]) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: cluster.run_local("start", node), nodes))


def get_health(url: str) -> dict:
    response = send_request("GET", f"{url}/_cluster/health", timeout=10)
    return response.body if response.status == 200 else {"status": f"HTTP {response.status}", "problems": []}


def wait_for_green(url: str, timeout: float = 90) -> bool:
    return wait_until(lambda: get_health(url)["status"] == "green", timeout)


def create_index(url: str, shard_count: int = 1, replica_count: int = 1) -> None:
    definition = {
        "settings": {"number_of_shards": shard_count, "number_of_replicas": replica_count},
        "mappings": {"dynamic": False, "properties": {"price": {"type": "long"}}},
    }
    response = send_request("PUT", f"{url}/{INDEX}", definition, timeout=60)
    require_condition(response.status == 200, f"PUT /{INDEX} returns 200, got {describe_response(response)}")


def send_bulk(url: str, ids: Iterable[Any], padding_bytes: int = 750, timeout: int = 30) -> dict[str, int]:
    """Indexes one document with padding_bytes of random data per id. Returns the _seq_no of each saved id."""
    lines = []
    for document_id in ids:
        padding = base64.b64encode(random.randbytes(padding_bytes)).decode()
        lines += [{"index": {"_id": str(document_id)}}, {"price": 1, "padding": padding}]
    body = "".join(json.dumps(line) + "\n" for line in lines)
    response = send_request("POST", f"{url}/{INDEX}/_bulk?timeout={timeout}s", body, timeout=timeout + 10)
    results = [item["index"] for item in response.body["items"]] if response.status == 200 else []
    return {result["_id"]: result["_seq_no"] for result in results if "_seq_no" in result}


def is_saved(response: Response) -> bool:
    return isinstance(response.body, dict) and "_seq_no" in response.body


def wait_for_saved_write(url: str, timeout: float) -> Response:
    """Returns the response of the first saved write, or the last response after timeout seconds."""
    deadline = time.monotonic() + timeout
    while True:
        response = send_request("PUT", f"{url}/{INDEX}/_doc/probe?timeout=3s", {"price": 1}, timeout=10)
        if is_saved(response) or time.monotonic() >= deadline:
            return response
        time.sleep(0.2)


def describe_response(response: Response) -> str:
    error = response.body.get("error") if isinstance(response.body, dict) else None
    return f"{response.status} {error['reason'] if isinstance(error, dict) else response.body}"[:250]


def find_log_lines(cluster: Cluster, node: str, pattern: str) -> list[str]:
    lines = cluster.read_log(node).replace(f"{cluster.directory}/", "").splitlines()
    return [line for line in lines if re.search(pattern, line)]
