"""A deposed leader answers dry runs from its old store: it misses an unfit document, and denies an existing index (RB-09, FT-01).

The leader and one gateway are cut from the two followers, which elect a new leader. The control has no cut.
"""

import json
import time

from harness import IS_CONTROL, run_cli, run_reproduction, send_request
from history_support import create_index, require_status
from partition_support import REGION_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

NEW_MAPPINGS = {"properties": {"title": {"type": "text"}, "price": {"type": "long"}, "size": {"type": "integer"}}}


def reproduce() -> list[str]:
    with PartitionedCluster(
        {**create_nodes("east", "log", prefix="log"), **create_nodes("east", REGION_ROLES)}
    ) as cluster:
        minority_gateway, majority_gateway = (
            node for node in cluster.list_nodes("gateway") if node != cluster.find_source_relay("east")
        )
        minority_url, majority_url = cluster.get_url(minority_gateway), cluster.get_url(majority_gateway)
        create_index(minority_url, "listings")
        require_status(send_request("PUT", f"{minority_url}/listings/_doc/fit?refresh=true", {"size": 42}), 201)
        if not IS_CONTROL:
            leader = cluster.wait_for_leader()
            followers = [node for node in cluster.list_nodes("log") if node != leader]
            cluster.cut_links([leader, minority_gateway], followers)
        require_status(send_request("PUT", f"{majority_url}/listings/_doc/unfit?refresh=true", {"size": "XL"}), 201)
        create_index(majority_url, "sellers")
        time.sleep(5)
        require_status(send_request("GET", f"{minority_url}/listings/_doc/unfit"), 200)
        require_status(send_request("GET", f"{minority_url}/sellers/_count"), 200)

        violations = []
        mappings_file = cluster.directory / "mappings.json"
        mappings_file.write_text(json.dumps(NEW_MAPPINGS))
        result = run_cli(
            "rebuild",
            "--url",
            minority_url,
            "--index",
            "listings",
            "--mappings",
            mappings_file,
            "--dry-run",
            check=False,
        )
        print(f"rebuild --dry-run exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode == 0:
            violations.append(
                "rebuild --dry-run exited with 0, although the same gateway returns the saved document [unfit]"
            )
        response = send_request(
            "POST", f"{minority_url}/sellers/_rebuild/_dry_run?timeout=5s", {"mappings": NEW_MAPPINGS}
        )
        if response.status == 404:
            violations.append(f"the dry run of the existing index [sellers] got 404 {response.body['error']['type']}")
        return violations


enter_network_namespace()
run_reproduction(reproduce)
