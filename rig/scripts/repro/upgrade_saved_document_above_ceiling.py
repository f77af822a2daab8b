"""OP-18, RD-01: replicas disagree on a document that 0.2.0 saved above the ceiling on analysis steps.

A pattern backtracks for seconds on a short text. One node is down while 0.2.0 saves it, and replays it after the upgrade.
Needs TIDEMARK_PREVIOUS_HOME (0.2.0). --control uses a pattern of 3 groups.
"""

import time

from harness import IS_CONTROL, run_reproduction
from upgrade_support import Deployment, get_previous_home, require_status

PATTERN = "(|)" * (3 if IS_CONTROL else 23) + "\\z\\A" + "x" * 900
ANALYSIS = {
    "filter": {"replace": {"type": "pattern_replace", "pattern": PATTERN}},
    "analyzer": {"default": {"tokenizer": "standard", "filter": ["replace"]}},
}
DEFINITION = {
    "settings": {"number_of_replicas": 2, "analysis": ANALYSIS},
    "mappings": {"properties": {"status": {"type": "keyword"}, "title": {"type": "text"}}},
}
QUERY = {"bool": {"must_not": {"term": {"status": "banned"}}}}


def reproduce() -> list[str]:
    with Deployment() as deployment:
        deployment.start_nodes(get_previous_home() / "bin/tidemark")
        deployment.require_green()
        require_status(deployment.send_request("PUT", "/listings", DEFINITION), 200)
        require_status(deployment.send_request("PUT", "/listings/_doc/plain?refresh=true", {"status": "banned"}), 201)
        time.sleep(7)
        deployment.stop_node("east-3")
        time.sleep(7)
        source = {"status": "banned", "title": "hello"}
        require_status(deployment.send_request("PUT", "/listings/_doc/slow?refresh=true", source), 201)
        # A replica commits only while it receives records.
        for _ in range(20):
            require_status(deployment.send_request("PUT", "/listings/_doc/plain", {"status": "banned"}), 200)
            time.sleep(1)
        deployment.stop_nodes()
        deployment.start_nodes()
        deployment.require_green()
        wrong_count = 0
        for number in range(90):
            body = {"query": QUERY, "size": 10 + number}
            response = deployment.send_request("POST", "/listings/_search", body, deployment.node_names[number % 3])
            wrong_count += bool(require_status(response, 200).body["hits"]["hits"])
        return [f"{wrong_count} of 90 searches return a banned listing under must_not"] if wrong_count else []


run_reproduction(reproduce)
