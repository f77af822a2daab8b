"""Two gaps of `PUT _mapping` (RB-07, RB-01, and docs/writes.md#outcomes).

A request that a cut of 1 s delays changes an index that was recreated meanwhile; expected is 409. And a rollback of an added
field leaves a strict generation with documents that it rejects, so a later resharding fails; the field is added once
by a rebuild, and once in place. --control sends `PUT _settings` instead of the delayed request, and does not write
the added field.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from rebuild_support import add_field, get_rebuild_state, get_rebuild_status, require_status, wait_for_rebuild_state


def check_recreated_index(cluster: Cluster) -> list[str]:
    home_url, remote_url = cluster.get_url(), cluster.get_url("us-west")
    require_status(send_request("PUT", f"{remote_url}/items"), 200)
    path, body = ("_settings", {"number_of_replicas": 2}) if IS_CONTROL else ("_mapping", {"dynamic": "strict"})
    cluster.run_local("cut", "us-west")
    with ThreadPoolExecutor(1) as pool:
        delayed = pool.submit(send_request, "PUT", f"{remote_url}/items/{path}", body)
        time.sleep(0.7)
        require_status(send_request("DELETE", f"{home_url}/items"), 200)
        require_status(send_request("PUT", f"{home_url}/items"), 200)
        cluster.run_local("heal")
    print(f"PUT {path}: {delayed.result().status}")
    return [f"the delayed PUT {path} changed the recreated index"] if delayed.result().status == 200 else []


def check_rollback(cluster: Cluster, index: str, in_place: bool) -> list[str]:
    url = cluster.get_url()
    properties = {"title": {"type": "text"}, "offer": {"properties": {"status": {"type": "keyword"}}}}
    mappings = {"dynamic": "strict", "properties": properties}
    require_status(send_request("PUT", f"{cluster.get_url('us-west')}/{index}", {"mappings": mappings}), 200)
    cluster.run_local("cut", "us-west")
    add_field(url, index, "color", "keyword", in_place)
    source = {"offer": {"status": "available"}, **({} if IS_CONTROL else {"color": "red"})}
    require_status(send_request("PUT", f"{url}/{index}/_doc/1", source), 201)
    rollback = send_request("POST", f"{url}/{index}/_rebuild/_rollback")
    require_status(rollback, *([404] if in_place else [202, 409]))
    cluster.run_local("heal")
    if not in_place:
        wait_for_rebuild_state(url, index, "active")
    violations = []
    update = send_request("POST", f"{url}/{index}/_update/1", {"doc": {"offer": {"status": "sold"}}})
    if update.status != 200:
        violations.append(
            f"after the rollback, marking the listing as sold got {update.status} {str(update.body)[:200]}"
        )
    require_status(send_request("POST", f"{url}/{index}/_rebuild", {"settings": {"number_of_shards": 3}}), 202)
    wait_until(lambda: get_rebuild_state(url, index) in ("active", "failed"), 60)
    if (status := get_rebuild_status(url, index)).get("state") == "failed":
        violations.append(f"after the rollback, resharding failed: {status['error']}")
    return violations


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "80ms") as cluster:
        violations = check_recreated_index(cluster) + check_rollback(cluster, "rebuilt", in_place=False)
        return violations + check_rollback(cluster, "in-place", in_place=True)


run_reproduction(reproduce)
