"""Replicas of both builds give the same hits for a document that is saved during a rolling upgrade (OP-18, RD-01, WR-19).

An upgraded leader creates an index, which gets indexing version 3. A leader of 0.2.0 then saves a document above the step limit of
that version. Needs TIDEMARK_PREVIOUS_HOME (0.2.0). --control creates the index before the upgrade.
"""

import random
import signal
import string
import time

from harness import CLI, IS_CONTROL, run_reproduction
from upgrade_support import Deployment, get_previous_home, require_status

RANDOM = random.Random(1)
BLOCKED_WORDS = ["".join(RANDOM.choices(string.ascii_lowercase, k=9)) for _ in range(100)]
DEFINITION = {
    "settings": {
        "number_of_shards": 1,
        "number_of_replicas": 2,
        "analysis": {
            "char_filter": {"blocked": {"type": "pattern_replace", "pattern": "|".join(BLOCKED_WORDS)}},
            "analyzer": {"default": {"tokenizer": "standard", "char_filter": ["blocked"]}},
        },
    },
    "mappings": {"properties": {"description": {"type": "text"}, "status": {"type": "keyword"}}},
}
SOURCE = {"description": "a warm wool coat in good condition " * 3000, "status": "banned"}
QUERY = {"query": {"bool": {"must_not": {"term": {"status": "banned"}}}}}


def get_leader(deployment: Deployment) -> str:
    return require_status(deployment.send_request("GET", "/_replication"), 200).body["leader"]


def count_hits(deployment: Deployment) -> dict[str, list[tuple[int, int]]]:
    """Returns the distinct (watermark, hit count) pairs of each gateway."""
    results = {}
    for node in deployment.node_names:
        responses = [
            require_status(deployment.send_request("POST", "/items/_search", QUERY, node), 200) for _ in range(20)
        ]
        results[node] = sorted(
            {(each.body["_replication"]["watermark"], len(each.body["hits"]["hits"])) for each in responses}
        )
    return results


def reproduce() -> list[str]:
    previous_cli = get_previous_home() / "bin/tidemark"
    with Deployment() as deployment:
        upgraded_nodes: set[str] = set()

        def restart_node(node: str) -> None:
            deployment.stop_node(node)
            deployment.start_node(node, CLI if node in upgraded_nodes else previous_cli)
            deployment.require_green()

        def elect_leader(upgraded: bool) -> None:
            for _ in range(8):
                if ((leader := get_leader(deployment)) in upgraded_nodes) == upgraded:
                    return
                deployment.processes[leader].send_signal(signal.SIGSTOP)
                time.sleep(7)
                deployment.processes[leader].send_signal(signal.SIGCONT)
                time.sleep(1)
                deployment.require_green()
            raise RuntimeError(f"no leader with upgraded={upgraded} after 8 elections")

        deployment.start_nodes(previous_cli)
        deployment.require_green()
        if IS_CONTROL:
            require_status(deployment.send_request("PUT", "/items", DEFINITION), 200)
        upgraded_nodes.add("east-1")
        restart_node("east-1")
        if not IS_CONTROL:
            elect_leader(upgraded=True)
            require_status(deployment.send_request("PUT", "/items", DEFINITION), 200)
        elect_leader(upgraded=False)
        require_status(deployment.send_request("PUT", "/items/_doc/1?refresh=true", SOURCE), 201)
        mixed_results = count_hits(deployment)
        for node in deployment.node_names[1:]:
            upgraded_nodes.add(node)
            restart_node(node)
        final_results = count_hits(deployment)
        update = deployment.send_request("POST", "/items/_update/1", {"doc": {"status": "sold"}})
        print(f"update of [status] after the upgrade: {update.status} {str(update.body)[:250]}")
        highlight = {
            "query": {"match": {"description": "coat"}},
            "highlight": {"fields": {"description": {}}},
            "_source": False,
        }
        search = deployment.send_request("POST", "/items/_search", highlight)
        print(f"highlight after the upgrade: {search.status} {str(search.body)[:250]}")
        return [
            f"{phase}, must_not status:banned returns the banned document; (watermark, hits) by gateway: {results}"
            for phase, results in (("during the upgrade", mixed_results), ("after the upgrade", final_results))
            if any(hit_count for pairs in results.values() for _, hit_count in pairs)
        ]


run_reproduction(reproduce)
