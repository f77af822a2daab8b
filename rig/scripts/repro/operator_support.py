"""Helpers of the operator_* scripts: bulk writes, index scans, and the procedures of docs/backup.md."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterable

from harness import Cluster, Response, run_cli, send_request, wait_until

LOG_NODES = ["us-east-1", "us-east-2", "us-east-3"]
MAPPINGS = {"properties": {"title": {"type": "text"}, "price": {"type": "long"}, "status": {"type": "keyword"}}}
START_TIME = time.monotonic()


def log_step(message: Any) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def describe_result(result: subprocess.CompletedProcess) -> str:
    return f"exit code {result.returncode}: " + " | ".join((result.stdout + result.stderr).strip().splitlines())[-700:]


def run_parallel(function: Callable[[Any], Any], arguments: Iterable[Any]) -> list:
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, arguments))


def require_success(method: str, url: str, body: Any = None, timeout: float = 60) -> Response:
    response = send_request(method, url, body, timeout)
    if not 200 <= response.status < 300:
        raise RuntimeError(f"{method} {url} returned {response.status}: {str(response.body)[:500]}")
    return response


def create_index(url: str, index: str, settings: dict | None = None, mappings: dict = MAPPINGS, **members: Any) -> None:
    require_success("PUT", f"{url}/{index}", {"settings": settings or {}, "mappings": mappings, **members})


def write_bulk(url: str, index: str, sources_by_id: dict[str, dict | None]) -> list[dict]:
    """Indexes each source, or deletes the id if the source is None. Raises unless every item has a _seq_no."""
    lines = []
    for document_id, source in sources_by_id.items():
        lines.append(json.dumps({"delete" if source is None else "index": {"_id": document_id}}))
        if source is not None:
            lines.append(json.dumps(source))
    response = require_success("POST", f"{url}/{index}/_bulk", "\n".join(lines) + "\n")
    results = [next(iter(item.values())) for item in response.body["items"]]
    for result in results:
        if "_seq_no" not in result:
            raise RuntimeError(f"bulk item has no _seq_no: {result}")
    return results


def refresh_region(url: str) -> None:
    require_success("POST", f"{url}/_refresh")


def read_documents(url: str, index: str, page_size: int = 5000) -> dict[str, dict]:
    """Returns the hit of every document of the index, by id."""
    hits_by_id, last_seq_no = {}, 0
    while True:
        query = {"size": page_size, "version": True, "sort": "_seq_no", "search_after": [last_seq_no]}
        hits = require_success("POST", f"{url}/{index}/_search", query).body["hits"]["hits"]
        if not hits:
            return hits_by_id
        hits_by_id.update({hit["_id"]: hit for hit in hits})
        last_seq_no = hits[-1]["sort"][0]


def read_sources(url: str, index: str, page_size: int = 5000) -> dict[str, dict]:
    return {document_id: hit["_source"] for document_id, hit in read_documents(url, index, page_size).items()}


def get_health(url: str) -> dict:
    response = send_request("GET", f"{url}/_cluster/health", timeout=10)
    return response.body if isinstance(response.body, dict) else {"status": None, "error": response.body}


def wait_for_green(url: str, timeout: float = 240) -> None:
    if not wait_until(lambda: get_health(url).get("status") == "green", timeout, 0.5):
        raise RuntimeError(f"{url} is not green after {timeout} s: {get_health(url)}")


def is_green_but_for_hold(url: str) -> bool:
    """Returns whether the region follows home with current replicas, and has no problem other than a write hold."""
    health = get_health(url)
    problems = health.get("problems", [])
    # A region within a hold claims no freshness.
    other_problems = [problem for problem in problems if problem != "the lag is unknown"]
    return health.get("status") == "green" or (len(other_problems) == 1 and "write hold" in other_problems[0])


def wait_for_green_but_for_hold(url: str, timeout: float = 240) -> None:
    if not wait_until(lambda: is_green_but_for_hold(url), timeout, 0.5):
        raise RuntimeError(f"{url} has a problem other than the write hold after {timeout} s: {get_health(url)}")


def is_refused_by_hold(response: Response) -> bool:
    return response.status == 503 and "write hold" in str(response.body)


def bootstrap_home(url: str, first_history: bool = True, send: Callable[..., Response] = send_request) -> None:
    """Repeats the bootstrap until its status is final. Nodes of 0.3.0 or earlier refuse it, and need none."""
    path = f"/_bootstrap?first_history={str(first_history).lower()}"
    if not wait_until(lambda: 200 <= send("POST", url + path).status < 500, 120):
        raise RuntimeError(f"POST {url}{path} has no final status after 120 s")


def get_replication(url: str) -> dict:
    response = send_request("GET", f"{url}/_replication", timeout=10)
    return response.body if response.status == 200 else {"leader": None, "regions": {}}


def wait_for_leader(url: str, timeout: float = 240) -> str:
    leader = wait_until(lambda: get_replication(url)["leader"], timeout)
    if not leader:
        raise RuntimeError(f"home has no leader after {timeout} s")
    return leader


def wait_for_mismatch(url: str, region: str, timeout: float = 120) -> bool:
    return bool(wait_until(lambda: get_replication(url)["regions"].get(region, {}).get("history_mismatch"), timeout))


def has_exited(pid: int) -> bool:
    try:
        return len(os.listdir(f"/proc/{pid}/task")) == 1 and "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def kill_nodes(cluster: Cluster, nodes: list[str]) -> None:
    """Sends SIGKILL to all nodes at once, so that no election happens in between, and waits for their exit."""
    pids = [cluster.get_pid(node) for node in nodes]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    if not wait_until(lambda: all(map(has_exited, pids)), 60):
        raise RuntimeError(f"nodes {nodes} did not exit within 60 s of SIGKILL")


def start_nodes(cluster: Cluster, nodes: list[str], *options: str) -> None:
    run_parallel(lambda node: cluster.run_local("start", node, *options), nodes)


def create_backup(cluster: Cluster, name: str = "backup") -> Path:
    backup_directory = cluster.directory / name
    log_step("backup: " + describe_result(run_cli("backup", "--url", cluster.get_url(), "--to", backup_directory)))
    return backup_directory


def restore_node(cluster: Cluster, backup_directory: Path, node: str, *options: str) -> None:
    run_cli(
        "restore",
        "--from",
        backup_directory,
        "--config",
        cluster.directory / "cluster.yaml",
        "--name",
        node,
        "--data-dir",
        cluster.directory / "data" / node,
        "--replace",
        *options,
    )


def restore_home(cluster: Cluster, backup_directory: Path, *options: str, nodes: list[str] = LOG_NODES) -> None:
    """Runs steps 1 to 3 of docs/backup.md#restore, and returns once home has a leader."""
    kill_nodes(cluster, nodes)
    run_parallel(lambda node: restore_node(cluster, backup_directory, node, *options), nodes)
    start_nodes(cluster, nodes)
    log_step(f"restored home has the leader {wait_for_leader(cluster.get_url())}")


def run_export(
    url: str, backup_directory: Path, index: str, output_file: Path, *options: str
) -> subprocess.CompletedProcess:
    result = run_cli(
        "export",
        "--url",
        url,
        "--backup",
        backup_directory,
        "--index",
        index,
        "--to",
        output_file,
        *options,
        check=False,
    )
    log_step(f"export {index}: {describe_result(result)}")
    return result


def run_reseed(url: str, check: bool = True, timeout: float = 300) -> subprocess.CompletedProcess:
    result = run_cli("reseed", "--url", url, "--discard-region-data", "--before-load", check=check, timeout=timeout)
    log_step(f"reseed: {describe_result(result)}")
    return result


def resume_writes(url: str) -> None:
    log_step("resume-writes: " + describe_result(run_cli("resume-writes", "--url", url, "--skip-exports")))


def run_load(url: str, index: str, input_file: Path) -> subprocess.CompletedProcess:
    result = run_cli("load", "--url", url, "--index", index, input_file, check=False)
    log_step(f"load {index}: {describe_result(result)}")
    return result


def run_membership_command(
    cluster: Cluster, *arguments: Any, url: str | None = None, check: bool = True
) -> subprocess.CompletedProcess:
    """Runs `tidemark cluster ARGUMENTS`, with --config if the subcommand takes it."""
    config = (
        ["--config", cluster.directory / "cluster.yaml"] if arguments[0] in ("add", "add-region", "replace") else []
    )
    result = run_cli("cluster", *arguments, *config, "--url", url or cluster.get_url(), check=check)
    log_step(f"cluster {' '.join(map(str, arguments))}: {describe_result(result)}")
    return result


def get_nodes(url: str) -> dict[str, dict]:
    response = send_request("GET", f"{url}/_cluster/nodes", timeout=10)
    return response.body["nodes"] if response.status == 200 else {}
