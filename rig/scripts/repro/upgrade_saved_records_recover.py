"""A cluster whose replicas an earlier release has stopped with a saved record serves that record after the upgrade (WR-19).

The earlier release saves a document with an id of 40,000 bytes, which fails its replicas, and then one for an analyzer with
18,000 filters, which halts its index nodes. Needs TIDEMARK_PREVIOUS_HOME (0.2.0). --control uses 20,000 bytes and 20 filters.
"""

import json
import time

from harness import IS_CONTROL, run_reproduction, wait_until
from upgrade_support import Deployment, get_previous_home, require_status

ID_BYTES = 20_000 if IS_CONTROL else 40_000
FILTER_COUNT = 20 if IS_CONTROL else 18_000
MAPPINGS = {"properties": {"title": {"type": "text"}}}
SOURCE = {"title": "wool coat"}


def reproduce() -> list[str]:
    with Deployment({"limits.max_id_bytes": 65_536}) as deployment:
        deployment.start_nodes(get_previous_home() / "bin/tidemark")
        deployment.require_green()
        analysis = {"analyzer": {"default": {"tokenizer": "standard", "filter": ["uppercase"] * FILTER_COUNT}}}
        for index, settings in ("ids", {}), ("filters", {"analysis": analysis}):
            definition = {"settings": {"number_of_replicas": 2, **settings}, "mappings": MAPPINGS}
            require_status(deployment.send_request("PUT", f"/{index}", definition), 200)
        bulk_body = f"{json.dumps({'index': {'_id': 'x' * ID_BYTES}})}\n{json.dumps(SOURCE)}\n"
        require_status(deployment.send_request("POST", "/ids/_bulk", bulk_body), 200)
        require_status(deployment.send_request("PUT", "/filters/_doc/1", SOURCE), 201)
        time.sleep(5)
        print(f"exit codes before the upgrade: {deployment.get_exit_codes()}")
        deployment.stop_nodes()
        deployment.start_nodes()
        if not deployment.wait_for_green():
            return [f"not green after the upgrade; exit codes {deployment.get_exit_codes()}"]

        def is_found(index: str, term: str) -> bool:
            response = deployment.send_request("POST", f"/{index}/_count", {"query": {"term": {"title": term}}})
            return response.status == 200 and response.body["count"] == 1

        return [
            f"the saved document of index {index} does not match the term {term}"
            for index, term in (("ids", "coat"), ("filters", "COAT"))
            if not wait_until(lambda: is_found(index, term), 30)
        ]


run_reproduction(reproduce)
