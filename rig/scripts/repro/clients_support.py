"""Helpers of the clients_*.py reproduction scripts."""

import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any, Iterable

from harness import PROJECT_DIRECTORY, Response, run_cli, send_request, wait_until

RETRYABLE_STATUSES = (0, 429, 503, 504)


def send_checked(method: str, url: str, body: Any = None, timeout: float = 90) -> Response:
    """Sends an idempotent request, repeats it on RETRYABLE_STATUSES, and raises unless the status is 2xx."""
    responses = []

    def send_attempt() -> bool:
        responses.append(send_request(method, url, body, timeout=timeout))
        return responses[-1].status not in RETRYABLE_STATUSES

    wait_until(send_attempt, timeout, interval=1)
    if not 200 <= responses[-1].status < 300:
        raise RuntimeError(f"{method} {url} returned {responses[-1].status}: {str(responses[-1].body)[:500]}")
    return responses[-1]


def create_index(url: str, index_name: str, properties: dict, **settings: Any) -> None:
    send_checked("PUT", f"{url}/{index_name}", {"settings": settings, "mappings": {"properties": properties}})
    refresh_index(url, index_name)


def refresh_index(url: str, index_name: str) -> None:
    send_checked("POST", f"{url}/{index_name}/_refresh")


def index_documents(url: str, index_name: str, documents: Iterable[tuple[Any, dict]], batch_size: int = 2000) -> None:
    """Saves the (id, source) pairs of documents, and returns once they are searchable."""
    lines = [f'{json.dumps({"index": {"_id": str(key)}})}\n{json.dumps(source)}\n' for key, source in documents]
    for start in range(0, len(lines), batch_size):
        body = "".join(lines[start : start + batch_size])
        if not wait_until(lambda: not send_checked("POST", f"{url}/{index_name}/_bulk", body).body["errors"], 120, 1):
            raise RuntimeError(f"the bulk at offset {start} into {index_name} still has errors after 120 s")
    refresh_index(url, index_name)


def count_documents(url: str, index_name: str, query: dict | None = None) -> int:
    return send_checked("POST", f"{url}/{index_name}/_count", {"query": query or {"match_all": {}}}).body["count"]


def fetch_sources(url: str, index_name: str, query: dict | None = None) -> dict[str, dict]:
    """Returns the source of every match of query by id. The index must not change meanwhile."""
    body = {"query": query or {"match_all": {}}, "size": 5000, "sort": ["_doc"]}
    sources = {}
    while hits := send_checked("POST", f"{url}/{index_name}/_search", body).body["hits"]["hits"]:
        sources.update((hit["_id"], hit["_source"]) for hit in hits)
        body["search_after"] = hits[-1]["sort"]
    return sources


def run_load(url: str, index_name: str, path: Path, *options: Any) -> subprocess.CompletedProcess:
    return run_cli("load", "--url", url, "--index", index_name, *options, path, check=False)


def read_migration_commands(heading: str) -> str:
    """Returns the shell blocks of the section of docs/migration.md whose heading contains `heading`.

    The lines that copy from Tidemark to OpenSearch are left out.
    """
    sections = re.split(r"^## ", (PROJECT_DIRECTORY / "docs/migration.md").read_text(), flags=re.MULTILINE)
    section = next(section for section in sections if heading in section.splitlines()[0])
    lines = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL)).replace("\\\n", " ").splitlines()
    return "\n".join(line for line in lines if '--input="$TIDEMARK' not in line)


def install_elasticdump(directory: Path) -> Path:
    """Returns a directory in which `npx elasticdump` runs 6.131.1. ELASTICDUMP_DIRECTORY can name an existing one."""
    if "ELASTICDUMP_DIRECTORY" in os.environ:
        return Path(os.environ["ELASTICDUMP_DIRECTORY"])
    subprocess.run(
        ["npm", "install", "--silent", "--prefix", directory, "elasticdump@6.131.1"], check=True, timeout=300
    )
    return directory
