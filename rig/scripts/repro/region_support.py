"""Helpers of the region_* reproduction scripts."""

import base64
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Iterable, Iterator

from harness import Cluster, Response, send_request, wait_until

REGION = "us-west"
START_TIME = time.monotonic()


def log_step(message: str) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def require_condition(condition: Any, description: str) -> Any:
    """Returns condition if it is truthy, and otherwise fails the setup."""
    if not condition:
        raise RuntimeError(f"setup condition not met: {description}")
    return condition


def send_checked(method: str, url: str, body: Any = None, timeout: float = 60) -> Any:
    response = send_request(method, url, body, timeout)
    require_condition(200 <= response.status < 300, f"{method} {url} returned {response.status}: {response.body}"[:500])
    return response.body


def run_command(*arguments: Any) -> None:
    subprocess.run([*map(str, arguments)], check=True, capture_output=True, timeout=60)


def create_index(url: str, name: str, shard_count: int = 1, replica_count: int = 1) -> None:
    settings = {"number_of_shards": shard_count, "number_of_replicas": replica_count}
    mappings = {"dynamic": False, "properties": {"title": {"type": "text"}, "price": {"type": "long"}}}
    send_checked("PUT", f"{url}/{name}", {"settings": settings, "mappings": mappings})


def write_documents(url: str, index: str, ids: Iterable[int], padding_bytes: int = 600, bulk_size: int = 1000) -> int:
    """Indexes one document with padding_bytes of incompressible data per id, and returns the last _seq_no."""
    ids = list(ids)
    seq_no = 0
    for offset in range(0, len(ids), bulk_size):
        lines = []
        for document_id in ids[offset : offset + bulk_size]:
            padding = base64.b64encode(random.randbytes(padding_bytes)).decode()
            lines.append(json.dumps({"index": {"_id": str(document_id)}}))
            lines.append(json.dumps({"title": f"listing {document_id}", "price": document_id, "padding": padding}))
        body = send_checked("POST", f"{url}/{index}/_bulk", "\n".join(lines) + "\n")
        require_condition(not body["errors"], f"the bulk request to index {index} has no failed item")
        seq_no = body["items"][-1]["index"]["_seq_no"]
    return seq_no


def set_backfill_rate(url: str, rate: str | None) -> None:
    send_checked("PUT", f"{url}/_cluster/settings", {"persistent": {"backfill.max_rate": rate}})


def list_nodes(cluster: Cluster, role: str | None = None, region: str = REGION) -> list[str]:
    nodes = cluster.read_endpoints()["nodes"]
    return [
        name for name, node in nodes.items() if node["region"] == region and (role is None or role in node["roles"])
    ]


def list_replicas(cluster: Cluster, region: str = REGION) -> dict[str, list[str]]:
    """Returns the nodes of each shard directory (INDEX_ID-GENERATION-SHARD), in ascending order of that name."""
    replicas: dict[str, list[str]] = {}
    for node in list_nodes(cluster, "index", region):
        for path in (cluster.directory / "data" / node / "index").glob("*"):
            if re.fullmatch(r"\d+-\d+-\d+", path.name):
                replicas.setdefault(path.name, []).append(node)
    return dict(sorted(replicas.items(), key=lambda item: [*map(int, item[0].split("-"))]))


def get_health(url: str) -> dict:
    response = send_request("GET", f"{url}/_cluster/health", timeout=10)
    return response.body if response.status == 200 else {"status": f"HTTP {response.status}", "problems": []}


def wait_for_green(url: str, timeout: float = 60) -> bool:
    return wait_until(lambda: get_health(url)["status"] == "green", timeout)


def get_region_state(home_url: str, region: str = REGION) -> dict:
    response = send_request("GET", f"{home_url}/_replication", timeout=10)
    return response.body["regions"].get(region, {}) if response.status == 200 else {}


def count_documents(url: str, index: str) -> Response:
    return send_request("GET", f"{url}/{index}/_count", timeout=15)


def describe_response(response: Response) -> str:
    if not isinstance(response.body, dict):
        return f"{response.status} {response.body}"
    detail = response.body["error"]["reason"] if "error" in response.body else f"count {response.body.get('count')}"
    labels = [response.headers.get(f"x-tidemark-{name}") for name in ("watermark", "lag-ms")]
    return f"{response.status} ({detail}; watermark {labels[0]}, lag_ms {labels[1]})"


def sample_reads(url: str, index: str, duration: float) -> tuple[Counter, Response]:
    """Reads index for duration seconds, and returns the count of each HTTP status and the last response."""
    statuses: Counter = Counter()
    deadline = time.monotonic() + duration
    while True:
        response = count_documents(url, index)
        statuses[response.status] += 1
        if time.monotonic() >= deadline:
            return statuses, response
        time.sleep(0.25)


@contextmanager
def mount_volume(
    cluster: Cluster, node: str, subdirectory: str = "", size_mb: int = 64, file_system: str = "tmpfs"
) -> Iterator[Path]:
    """Restarts node with its data directory, or a subdirectory of it, on a tmpfs or an ext4 loop file. Needs root."""
    mount_point = cluster.directory / "data" / node / subdirectory
    saved_directory = cluster.directory / f"{node}.saved"
    cluster.run_local("stop", node)
    mount_point.rename(saved_directory)
    mount_point.mkdir()
    if file_system == "tmpfs":
        run_command("mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs", mount_point)
    else:
        image = cluster.directory / f"{node}.img"
        run_command("truncate", "-s", f"{size_mb}M", image)
        run_command("mkfs.ext4", "-q", image)
        run_command("mount", "-o", "loop", image, mount_point)
    try:
        require_condition(os.path.ismount(mount_point), f"{mount_point} is a mount point")
        run_command("cp", "-a", f"{saved_directory}/.", mount_point)
        shutil.rmtree(saved_directory)
        cluster.run_local("start", node)
        yield mount_point
    finally:
        cluster.run_local("kill", node, check=False)
        run_command("umount", "--lazy", mount_point)


def fill_volume(mount_point: Path) -> Path:
    """Appends to a file until the volume at mount_point returns ENOSPC, and returns that file."""
    require_condition(os.path.ismount(mount_point), f"{mount_point} is a mount point")
    path = mount_point / "filler"
    with suppress(OSError), open(path, "ab", buffering=0) as file:
        for _ in range(1 << 14):
            file.write(bytes(1 << 16))
    return path


def exhaust_inodes(mount_point: Path, inode_count: int = 1000) -> None:
    require_condition(mount_point.is_mount(), f"{mount_point} is a mount point")
    run_command("mount", "-o", f"remount,nr_inodes={inode_count}", mount_point)
    with suppress(OSError):
        for _ in range(inode_count):
            tempfile.mkdtemp(prefix="filler", dir=mount_point)
