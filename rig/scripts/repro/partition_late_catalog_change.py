#!/usr/bin/env python3
"""WR-01, BR-04, RB-05, FT-01: a delayed catalog change is applied after later, acknowledged ones.

Three regions. The link between eu and home is cut for under 5 s, during which one client sends requests in sequence.
  delete:   DELETE /index gets 503, and its repetition 200. The client creates the index again and saves documents.
  settings: allow_recreate is set to "always", then to false. Both get 200.
  cutover:  _cutover for eu gets 200. The client rolls back and starts another rebuild with `cutover: manual`.
  alias:    an alias move to the new index gets 503, and its repetition 200. The client moves the alias back.
  abort, rollback: the request gets 503, and its repetition succeeds. The client starts another rebuild.
After the cut, the first transmission reaches the leader.
  pause:    as delete, but the link stays cut, and the relay that forwards eu's requests is paused for over 40 s.
Arguments select cases; the default is settings, cutover and pause.
--control ends the fault directly after the first request has succeeded.
"""

import sys
import time
from functools import partial
from typing import Any, Callable

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until

REGION = "eu"
DEFINITION = {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"price": {"type": "long"}}}}
DOCUMENT_COUNT = 100
DELIVERY_SECONDS = 3
PAUSE_SECONDS = 40
# A node aborts a connection after 5 s of silence, so on a loaded machine a cut can be too long to deliver the request.
CONNECTION_ABORT_SECONDS = 5
MAX_ATTEMPT_COUNT = 3


def send_checked(method: str, url: str, body: Any = None) -> Any:
    response = send_request(method, url, body, timeout=60)
    if not 200 <= response.status < 300:
        raise RuntimeError(f"{method} {url} returned {response.status}: {str(response.body)[:300]}")
    return response.body


def send_with_retry(cluster: Cluster, method: str, path: str, body: Any = None) -> list[int]:
    """Sends the request through REGION, repeats it after status 503, and returns the statuses."""
    statuses: list[int] = []
    while len(statuses) < 10 and statuses[-1:] in ([], [503]):
        statuses.append(send_request(method, cluster.get_url(REGION) + path, body, timeout=60).status)
    if statuses[-1] not in (200, 202):
        raise RuntimeError(f"{method} {path} returned the statuses {statuses}; expected 200 or 202 last")
    return statuses


def wait_for_parent(cluster: Cluster, parent_region: str) -> None:
    def has_parent() -> bool:
        region = send_checked("GET", f"{cluster.get_url()}/_replication")["regions"].get(REGION, {})
        return region.get("parent") == parent_region and region.get("state") == "live"

    if not wait_until(has_parent, 120):
        raise RuntimeError(f"region {REGION} does not have parent_region={parent_region} within 120 s")
    send_checked("GET", f"{cluster.get_url(REGION)}/_cluster/health?wait_for_status=green&timeout=50s")
    # The gateway opens its connections on first use.
    for _ in range(8):
        send_checked("PUT", f"{cluster.get_url(REGION)}/probe/_doc/1", {})


class LinkCut:
    """Cuts the link between REGION and home, as a context manager."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.duration = 0.0
        self.statuses: list[int] = []

    def __enter__(self) -> None:
        wait_for_parent(self.cluster, "us-east")
        self.cluster.run_local("cut", REGION, "us-east")
        self.start_time = time.monotonic()

    def __exit__(self, *_: Any) -> None:
        self.cluster.run_local("heal")
        self.duration = time.monotonic() - self.start_time
        time.sleep(DELIVERY_SECONDS)

    def send_first_request(self, method: str, path: str, body: Any = None) -> None:
        self.statuses = send_with_retry(self.cluster, method, path, body)
        if IS_CONTROL:
            self.cluster.run_local("heal")
            time.sleep(DELIVERY_SECONDS)


def create_filled_index(url: str) -> None:
    send_checked("PUT", url, DEFINITION)
    result = send_checked("POST", f"{url}/_bulk", '{"index":{}}\n{"price":1}\n' * DOCUMENT_COUNT)
    if result["errors"]:
        raise RuntimeError(f"_bulk has failed items: {str(result)[:300]}")


def describe_loss(url: str) -> str | None:
    is_lost = send_request("GET", f"{url}/_count").status == 404
    return f"{DOCUMENT_COUNT} documents were saved in the new index, which now gets 404" if is_lost else None


def check_delete(cluster: Cluster, cut: LinkCut, index: str) -> str | None:
    url = f"{cluster.get_url()}/{index}"
    send_checked("PUT", url, DEFINITION)
    with cut:
        cut.send_first_request("DELETE", f"/{index}")
        create_filled_index(url)
    return describe_loss(url)


def check_settings(cluster: Cluster, cut: LinkCut, index: str) -> str | None:
    url = f"{cluster.get_url()}/{index}"
    send_checked("PUT", url, DEFINITION)
    send_checked("PUT", f"{url}/_doc/sold", {"price": 1})
    send_checked("DELETE", f"{url}/_doc/sold")
    with cut:
        cut.send_first_request("PUT", f"/{index}/_settings", {"allow_recreate": "always"})
        send_checked("PUT", f"{cluster.get_url(REGION)}/{index}/_settings", {"allow_recreate": False})
    status = send_request("PUT", f"{url}/_doc/sold", {"price": 2}).status
    return f"after allow_recreate=false, a write to a deleted id got {status}" if status in (200, 201) else None


def check_cutover(cluster: Cluster, cut: LinkCut, index: str) -> str | None:
    url = f"{cluster.get_url()}/{index}"

    def get_states() -> dict[str, str]:
        return {name: region["state"] for name, region in send_checked("GET", f"{url}/_rebuild")["regions"].items()}

    send_checked("PUT", url, DEFINITION)
    send_checked("POST", f"{url}/_rebuild", {"cutover": "manual"})
    if not wait_until(lambda: set(get_states().values()) == {"ready"}, 60):
        raise RuntimeError(f"expected the state ready in every region, got {get_states()}")
    with cut:
        cut.send_first_request("POST", f"/{index}/_rebuild/_cutover?region={REGION}")
        send_checked("POST", f"{url}/_rebuild/_rollback")
        if not wait_until(
            lambda: send_request("POST", f"{url}/_rebuild", {"cutover": "manual"}).status == 202, 30, 0.05
        ):
            raise RuntimeError("the second rebuild did not get status 202 within 30 s")
    has_switched = wait_until(lambda: "active" in get_states().values(), 10)
    return f"a manual rebuild that was never released has the states {get_states()}" if has_switched else None


def check_alias(cluster: Cluster, cut: LinkCut, alias: str) -> str | None:
    def create_move(source: str, target: str) -> dict:
        return {"actions": [{"remove": {"index": source, "alias": alias}}, {"add": {"index": target, "alias": alias}}]}

    url, old_index, new_index = cluster.get_url(), f"{alias}-old", f"{alias}-new"
    send_checked("PUT", f"{url}/{old_index}", {**DEFINITION, "aliases": {alias: {}}})
    send_checked("PUT", f"{url}/{new_index}", DEFINITION)
    with cut:
        cut.send_first_request("POST", "/_aliases", create_move(old_index, new_index))
        send_checked("POST", f"{url}/_aliases", create_move(new_index, old_index))
    index_names = list(send_checked("GET", f"{url}/_alias/{alias}"))
    return None if index_names == [old_index] else f"expected the alias on {old_index}, got {index_names}"


def check_rebuild_end(method: str, path: str, cluster: Cluster, cut: LinkCut, index: str) -> str | None:
    url = f"{cluster.get_url()}/{index}"
    send_checked("PUT", url, DEFINITION)
    send_checked("POST", f"{url}/_rebuild", {"cutover": "manual"})
    with cut:
        cut.send_first_request(method, f"/{index}/{path}")
        generation = send_checked("POST", f"{url}/_rebuild", {"cutover": "manual"})["generation"]
    rebuild = send_checked("GET", f"{url}/_rebuild")
    if rebuild["generation"] == generation and rebuild["state"] in ("building", "ready"):
        return None
    return f"expected a running rebuild of generation {generation}, got {rebuild['generation']} ({rebuild['state']})"


def run_cut_case(
    cluster: Cluster, case_name: str, check_case: Callable[[Cluster, LinkCut, str], str | None]
) -> list[str]:
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        cut = LinkCut(cluster)
        violation = check_case(cluster, cut, f"{case_name}-{attempt_index}")
        summary = f"{case_name} (cut of {cut.duration:.1f} s, statuses {cut.statuses})"
        if violation:
            return [f"{summary}: {violation}"]
        print(f"{summary}: passed")
        if IS_CONTROL or cut.duration < CONNECTION_ABORT_SECONDS - 1:
            break
    return []


def run_pause_case(cluster: Cluster) -> list[str]:
    url = f"{cluster.get_url()}/pause"
    send_checked("PUT", url, DEFINITION)
    cluster.run_local("cut", REGION, "us-east")
    violations = []
    # Only a pause of the forwarding relay gives status 503.
    for node in ("us-west-1", "us-west-2", "us-west-3"):
        wait_for_parent(cluster, "us-west")
        cluster.run_local("pause", node)
        statuses = send_with_retry(cluster, "DELETE", "/pause")
        if IS_CONTROL:
            cluster.run_local("resume", node)
            time.sleep(DELIVERY_SECONDS)
        create_filled_index(url)
        if 503 in statuses and not IS_CONTROL:
            time.sleep(PAUSE_SECONDS)
        send_checked("GET", f"{url}/_count")
        cluster.run_local("resume", node)
        summary = f"pause (node {node}, statuses {statuses})"
        if violation := wait_until(lambda: describe_loss(url), DELIVERY_SECONDS):
            violations.append(f"{summary}: {violation}")
        else:
            print(f"{summary}: passed")
        if 503 in statuses:
            break
    cluster.run_local("heal")
    return violations


def reproduce() -> list[str]:
    checks = {
        "delete": check_delete,
        "settings": check_settings,
        "cutover": check_cutover,
        "alias": check_alias,
        "abort": partial(check_rebuild_end, "DELETE", "_rebuild"),
        "rollback": partial(check_rebuild_end, "POST", "_rebuild/_rollback"),
    }
    case_names = [name for name in (*checks, "pause") if name in sys.argv] or ["settings", "cutover", "pause"]
    violations = []
    with Cluster("--regions", 3, "--rtt", "80ms", "--set", "raft.election_timeout=2s") as cluster:
        send_checked("PUT", f"{cluster.get_url()}/probe", DEFINITION)
        for name in case_names:
            violations += run_cut_case(cluster, name, checks[name]) if name in checks else run_pause_case(cluster)
    return violations


run_reproduction(reproduce)
