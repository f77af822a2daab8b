"""Shared code of the stress_*.py scripts: index setup, process liveness and CPU time."""

import json
import os
import re
import signal
import sys
import time
from pathlib import Path
from typing import Any, Callable, Iterable

from harness import Cluster, Response, send_request, wait_until

HEAP_SIZE = sys.argv[sys.argv.index("--heap") + 1] if "--heap" in sys.argv else "1g"
FATAL_ERROR_PATTERN = re.compile(r"java\.lang\.\w+Error[^\n]*")


class StressCluster(Cluster):
    """One region with default settings. The nodes get SIGKILL on exit, because a spinning thread delays SIGTERM."""

    def __init__(self, *up_options: Any, heap_size: str = HEAP_SIZE) -> None:
        super().__init__(*(up_options or ("--regions", 1)), "--heap", heap_size)

    def __exit__(self, *_: Any) -> None:
        if (self.directory / "endpoints.json").exists():
            for node in self.list_nodes():
                if self.is_running(node):
                    os.kill(self.get_pid(node), signal.SIGKILL)
        super().__exit__()

    def list_nodes(self) -> list[str]:
        return sorted(self.read_endpoints()["nodes"])

    def is_running(self, node: str) -> bool:
        try:
            return str(self.directory) in Path(f"/proc/{self.get_pid(node)}/cmdline").read_text()
        except OSError:
            return False

    def list_exited_nodes(self) -> list[str]:
        return [node for node in self.list_nodes() if not self.is_running(node)]

    def describe_exits(self) -> str:
        """Returns the exited nodes with the last java.lang error of their logs, or an empty string."""
        exited_nodes = self.list_exited_nodes()
        errors = {
            (FATAL_ERROR_PATTERN.findall(self.read_log(node)) or ["no error logged"])[-1][:70] for node in exited_nodes
        }
        return f"{exited_nodes} exited: {'; '.join(sorted(errors))}" if exited_nodes else ""

    def get_cpu_seconds(self, node: str) -> float:
        try:
            fields = Path(f"/proc/{self.get_pid(node)}/stat").read_text().rsplit(")", 1)[1].split()
        except OSError:
            return 0
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def measure_busy_cores(self, duration: float = 2) -> dict[str, float]:
        start_seconds = {node: self.get_cpu_seconds(node) for node in self.list_nodes()}
        time.sleep(duration)
        return {
            node: round((self.get_cpu_seconds(node) - seconds) / duration, 1) for node, seconds in start_seconds.items()
        }


def describe_response(response: Response, max_length: int = 160) -> str:
    body = response.body
    if isinstance(body, dict) and isinstance(body.get("error"), dict):
        body = f"{body['error'].get('type')}: {body['error'].get('reason')}"
    return f"status={response.status} {str(body)[:max_length]}"


def send_timed_request(method: str, url: str, body: Any = None, timeout: float = 30) -> tuple[Response, float]:
    start_time = time.monotonic()
    response = send_request(method, url, body, timeout=timeout)
    return response, round(time.monotonic() - start_time, 2)


def encode_json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False)


def create_index(url: str, index: str, properties: dict, settings: dict | None = None) -> None:
    response = send_request(
        "PUT", f"{url}/{index}", {"settings": settings or {}, "mappings": {"properties": properties}}, timeout=60
    )
    if response.status != 200:
        raise RuntimeError(f"cannot create index={index}: {describe_response(response)}")


def load_documents(url: str, index: str, documents: Iterable[dict], max_bulk_bytes: int = 1 << 20) -> None:
    """Indexes documents under the ids 0, 1, ..., and returns once they are searchable."""

    def send_bulk(lines: list[str]) -> None:
        def try_bulk() -> bool:
            responses.append(
                send_request(
                    "POST", f"{url}/{index}/_bulk?filter_path=errors,items.*.error", "".join(lines), timeout=60
                )
            )
            return responses[-1].status == 200 and not responses[-1].body["errors"]

        responses: list[Response] = []
        if lines and not wait_until(try_bulk, timeout=10, interval=1):
            raise RuntimeError(f"cannot load index={index}: {describe_response(responses[-1], 300)}")

    lines, byte_count = [], 0
    for document_id, document in enumerate(documents):
        lines.append(f'{{"index":{{"_id":"{document_id}"}}}}\n{encode_json(document)}\n')
        byte_count += len(lines[-1])
        if byte_count >= max_bulk_bytes:
            send_bulk(lines)
            lines, byte_count = [], 0
    send_bulk(lines)
    response = send_request("POST", f"{url}/{index}/_refresh", timeout=60)
    if response.status != 200:
        raise RuntimeError(f"cannot refresh index={index}: {describe_response(response)}")


def run_cases(cases: dict[str, Callable[[StressCluster], str]], *up_options: Any) -> list[str]:
    """Runs the cases that the command line names, or all. A case returns its violation, after which the cluster is replaced."""
    pending_names = [name for name in cases if name in sys.argv] or list(cases)
    violations = []
    while pending_names:
        with StressCluster(*up_options) as cluster:
            while pending_names:
                name = pending_names.pop(0)
                print(f"case {name}", flush=True)
                if violation := cases[name](cluster):
                    violations.append(f"{name}: {violation}")
                    break
    return violations
