"""SE-02, SE-03: an empty node of 0.2.0 indexes a generation of indexing version 3 by version 2, and answers differently.

Needs TIDEMARK_PREVIOUS_HOME (0.2.0). With --control, the emptied node runs this build.
"""

import shutil

from harness import CLI, IS_CONTROL, run_reproduction, wait_until
from operator_support import MAPPINGS
from upgrade_support import Deployment, get_previous_home, require_status

ANALYSIS = {
    "filter": {
        "first": {"type": "synonym", "synonyms": ["trainers, boots => shoes"]},
        "second": {"type": "synonym", "synonyms": ["trainers => sneakers"]},
    },
    "analyzer": {"default": {"tokenizer": "standard", "filter": ["first", "second"]}},
}
DEFINITION = {"settings": {"analysis": ANALYSIS, "number_of_shards": 1, "number_of_replicas": 2}, "mappings": MAPPINGS}
EMPTIED_NODE = "east-3"


def reproduce() -> list[str]:
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.require_green()
        wait_until(lambda: deployment.send_request("PUT", "/items", DEFINITION).status == 200, 30)
        require_status(deployment.send_request("PUT", "/items/_doc/1?refresh=true", {"title": "boots"}), 201)
        deployment.stop_node(EMPTIED_NODE)
        shutil.rmtree(deployment.directory / EMPTIED_NODE / "data")
        deployment.start_node(EMPTIED_NODE, CLI if IS_CONTROL else get_previous_home() / "bin/tidemark")

        def count_sneakers(node: str) -> int | None:
            response = deployment.send_request(
                "POST", "/items/_count", {"query": {"term": {"title": "sneakers"}}}, node
            )
            return response.body["count"] if response.status == 200 else None

        if wait_until(lambda: any(map(count_sneakers, deployment.node_names)), 40):
            return ["a search for sneakers finds boots"]
        if count_sneakers("east-1") is None:
            return ["the nodes of this build do not answer"]
        deployment.stop_node(EMPTIED_NODE)
        deployment.start_node(EMPTIED_NODE)
        deployment.require_green()
        counts = list(map(count_sneakers, deployment.node_names))
        return [] if counts == [0, 0, 0] else [f"after the node's upgrade, the counts are {counts}"]


run_reproduction(reproduce)
