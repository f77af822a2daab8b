"""FT-14, FT-16, BR-06: every node of a region restarts during a catch-up past retention.

The index "categories" has finished its backfill, and "listings" has not. The region is cut off again, and all three
nodes are killed and started, one after the other. Expected: "listings" answers again from the old read point. The
control omits the restart.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from region_support import (
    REGION,
    count_documents,
    create_index,
    describe_response,
    get_health,
    list_nodes,
    list_replicas,
    log_step,
    require_condition,
    sample_reads,
    set_backfill_rate,
    wait_for_green,
    write_documents,
)

DOCUMENT_COUNT = 60000


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "channel.retention_bytes=8mb") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)
        create_index(home_url, "listings")
        create_index(home_url, "categories")
        write_documents(home_url, "categories", range(10))
        write_documents(home_url, "listings", range(DOCUMENT_COUNT), padding_bytes=30)
        require_condition(
            wait_until(lambda: count_documents(region_url, "listings").body.get("count") == DOCUMENT_COUNT, 60),
            "replicated",
        )
        require_condition(wait_for_green(region_url), "the region is green")
        (_, listings_nodes), (categories_shard, categories_nodes) = list_replicas(cluster).items()
        log_step(f"listings is on {listings_nodes}, categories on {categories_nodes}")

        cluster.run_local("cut", REGION)
        set_backfill_rate(home_url, "1mbit")
        for first_id in range(0, 26000, 200):
            write_documents(home_url, "listings", range(first_id, first_id + 200))
            time.sleep(0.1)
        cluster.run_local("heal")
        message = f"Shard {categories_shard} has finished its backfill"
        require_condition(
            wait_until(lambda: any(message in cluster.read_log(node) for node in categories_nodes), 60), message
        )
        statuses, before = sample_reads(region_url, "listings", 15)
        require_condition(set(statuses) == {200}, f"the old read point answers during the backfill: {statuses}")
        log_step(f"before the restart: {describe_response(before)}")

        cluster.run_local("cut", REGION)
        if not IS_CONTROL:
            nodes = sorted(list_nodes(cluster), key=lambda node: node in listings_nodes)
            for node in nodes:
                cluster.run_local("kill", node)
            for node in nodes:
                cluster.run_local("start", node)
                log_step(f"started {node}")
                time.sleep(6)
        wait_until(lambda: count_documents(region_url, "listings").status == 200, 15)
        statuses, after = sample_reads(region_url, "listings", 15)
        log_step(f"listings: statuses {dict(statuses)}, last {describe_response(after)}")
        log_step(
            f"categories: {describe_response(count_documents(region_url, 'categories'))}; {get_health(region_url)['problems']}"
        )
        if 200 in statuses:
            return []
        return [
            f"all nodes are up with intact disks, but listings went from {describe_response(before)} to {describe_response(after)}"
        ]


run_reproduction(reproduce)
