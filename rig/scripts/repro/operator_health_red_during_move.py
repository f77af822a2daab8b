"""OP-20, OP-11: a region's health is red while the only copy of a shard moves, although every search is answered.

docs/membership.md says that the old holder serves meanwhile, and that the region is yellow; docs/api.md says that red means
that a shard cannot answer. With --control the index has one replica.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_index,
    get_health,
    get_nodes,
    log_step,
    refresh_region,
    require_success,
    wait_for_green,
    write_bulk,
)

DOCUMENT_COUNT = 80_000
DRAINED_NODE = "us-east-4"


def create_source(number: int) -> dict:
    return {"price": number, "title": " ".join(f"word{number * factor % 5_003}" for factor in range(1, 31))}


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--index-nodes", 4) as cluster:
        url = cluster.get_url()
        create_index(url, "listings", {"number_of_shards": 4, "number_of_replicas": 1 if IS_CONTROL else 0})
        for start in range(0, DOCUMENT_COUNT, 2_000):
            write_bulk(
                url, "listings", {f"listing-{number}": create_source(number) for number in range(start, start + 2_000)}
            )
        refresh_region(url)
        wait_for_green(url)
        require_success("POST", f"{url}/_cluster/nodes/{DRAINED_NODE}/_drain")
        statuses, false_reports = [], []

        def sample_health() -> bool:
            before = get_health(url)
            count = send_request("GET", f"{url}/listings/_count")
            after = get_health(url)
            statuses.append(before.get("status"))
            if (
                before.get("status") == after.get("status") == "red"
                and count.status == 200
                and count.body["count"] == DOCUMENT_COUNT
            ):
                false_reports.extend(problem for problem in before["problems"] if "no replica that answers" in problem)
            return get_nodes(url).get(DRAINED_NODE, {}).get("safe_to_stop")

        if not wait_until(sample_health, 180, 0.02):
            raise RuntimeError(f"{DRAINED_NODE} is not drained after 180 s")
        log_step({status: statuses.count(status) for status in set(statuses)})
        if false_reports:
            return [
                f"health was red before and after a complete, successful _count in {len(false_reports)} of {len(statuses)} samples: {false_reports[0]}"
            ]
        return []


run_reproduction(reproduce)
