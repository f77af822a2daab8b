"""Helpers of the storage_* scripts: bulk loads, the files of a replica, and their corruption."""

import json
import os
from pathlib import Path
from typing import Any, Iterable

from harness import Cluster, send_request, wait_until
from library_support import require_condition

INDEX = "listings"


def build_up_options(*options: Any) -> list:
    first_port = os.environ.get("TIDEMARK_FIRST_PORT")
    return [*options, *(["--first-port", first_port] if first_port else [])]


def create_listing_index(
    url: str, properties: dict, shard_count: int = 1, replica_count: int = 1, **settings: Any
) -> None:
    definition = {
        "settings": {"number_of_shards": shard_count, "number_of_replicas": replica_count, **settings},
        "mappings": {"properties": properties},
    }
    response = send_request("PUT", f"{url}/{INDEX}", definition, timeout=60)
    require_condition(response.status == 200, f"PUT /{INDEX} returns 200, got {response.status} {response.body}")


def send_actions(url: str, actions: Iterable[tuple[dict, dict | None]], batch_size: int = 2000) -> list[dict]:
    """Sends (action, body) pairs, repeats those that get 429, and returns the results of the saved ones."""
    pending, results = list(actions), []
    for _ in range(10_000):
        if not pending:
            return results
        batch, pending = pending[:batch_size], pending[batch_size:]
        body = "".join(json.dumps(line) + "\n" for pair in batch for line in pair if line is not None)
        response = send_request("POST", f"{url}/{INDEX}/_bulk?priority=normal", body, timeout=60)
        require_condition(response.status == 200, f"_bulk returns 200, got {response.status} {response.body}")
        items = [next(iter(item.values())) for item in response.body["items"]]
        require_condition(
            all("_seq_no" in item or item["status"] == 429 for item in items), f"items are saved: {items[:2]}"
        )
        results += [item for item in items if "_seq_no" in item]
        pending = [pair for pair, item in zip(batch, items) if "_seq_no" not in item] + pending
    raise RuntimeError("the actions were not saved in 10,000 requests")


def list_replica_files(cluster: Cluster, node: str, pattern: str) -> list[Path]:
    """Returns the files of the replicas of node that match pattern, such as scratch-*/updates-*."""
    return sorted((cluster.directory / "data" / node / "index").glob(f"*-*-*/{pattern}"))


def wait_for_replica_files(cluster: Cluster, nodes: Iterable[str], pattern: str, timeout: float = 40) -> list[Path]:
    """Deletes an absent id meanwhile, because an idle home sends no tick, and only a tick starts a flush."""

    def find_paths() -> list[Path]:
        send_request("DELETE", f"{cluster.get_url()}/{INDEX}/_doc/absent")
        return [path for node in nodes for path in list_replica_files(cluster, node, pattern)]

    paths = wait_until(find_paths, timeout)
    return require_condition(paths, f"a replica has a file {pattern} within {timeout} s")


def overwrite_bytes(path: Path, offset: int, new_bytes: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(new_bytes)
        file.flush()
        os.fsync(file.fileno())


def list_gateway_urls(cluster: Cluster, region: str = "us-east") -> list[str]:
    return cluster.read_endpoints()["regions"][region]["gateways"]


def find_other_gateway_url(cluster: Cluster, node: str) -> str:
    """Returns a gateway of the region of node that runs on another node. Gateway 0 runs on the region's second node."""
    return cluster.get_url(node[:-2], 1 if node.endswith("-2") else 0)
