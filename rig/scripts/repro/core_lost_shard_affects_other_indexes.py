"""FT-21, RD-13: an index that has lost every copy of a shard affects the other index of its region.

Expected: an _msearch answers the item of the intact index, and a deletion of that index becomes visible. In the
control both indexes have a replica, so the killed node takes no shard with it.
"""

import json

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from region_support import (
    count_documents,
    create_index,
    describe_response,
    list_replicas,
    require_condition,
    write_documents,
)

DELETION_TIMEOUT = 20


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, violations = cluster.get_url(), []
        create_index(url, "scratch", replica_count=1 if IS_CONTROL else 0)
        node = next(iter(list_replicas(cluster, "us-east").values()))[0]
        url = cluster.get_url(gateway_index=1 if node == "us-east-2" else 0)
        create_index(url, "listings")
        cluster.run_local("kill", node)
        write_documents(url, "listings", range(10))
        is_current = wait_until(lambda: count_documents(url, "listings").body.get("count") == 10, 20)
        require_condition(is_current, "index listings has 10 documents after the kill")

        lines = [{"index": "listings"}, {"size": 0}, {"index": "scratch"}, {"size": 0}]
        response = send_request("POST", f"{url}/_msearch", "".join(json.dumps(line) + "\n" for line in lines))
        if response.status != 200 or response.body["responses"][0]["status"] != 200:
            violations.append(f"_msearch has no result for the intact index: {describe_response(response)}")

        deletion = send_request("DELETE", f"{url}/listings?timeout={DELETION_TIMEOUT}s")
        write_status = send_request("PUT", f"{url}/listings/_doc/1", {}).status
        require_condition(deletion.status == 200 and write_status == 404, "home has deleted index listings")
        response = count_documents(url, "listings")
        if response.status != 404:
            violations.append(
                f"{DELETION_TIMEOUT} s after its deletion ({deletion.body}), "
                f"index listings answers {describe_response(response)}"
            )
        return violations


run_reproduction(reproduce)
