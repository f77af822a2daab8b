"""OP-20: health is yellow, and counts the replica as current, although its shard cannot answer.

The only replica of "categories" loses its disk while "listings" is being backfilled after an outage. It is restored at
a tick after the read point, and so has no reader at that point. Expected: red, or answers. The control restarts the
node with its disk.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from region_support import (
    REGION,
    count_documents,
    create_index,
    describe_response,
    get_region_state,
    list_replicas,
    log_step,
    require_condition,
    sample_reads,
    set_backfill_rate,
    wait_for_green,
    write_documents,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--set", "channel.retention_bytes=2mb") as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url(REGION)
        create_index(home_url, "listings")
        create_index(home_url, "categories", replica_count=0)
        write_documents(home_url, "categories", range(10))
        # Exceeds channel.retention_bytes, so that the relays drop the records of "categories".
        write_documents(home_url, "listings", range(6000))
        first_segment_pattern = f"data/{REGION}-*/relay/log/{0:020d}.segment"
        require_condition(
            wait_until(lambda: not any(cluster.directory.glob(first_segment_pattern)), 40),
            "the relays have deleted their first segment",
        )
        require_condition(wait_for_green(region_url), "the region is green")
        shard, (node,) = list(list_replicas(cluster).items())[1]
        set_backfill_rate(home_url, "500kbit")
        cluster.run_local("cut", REGION)
        write_documents(home_url, "listings", range(25000))
        sample_reads(region_url, "listings", 6)
        cluster.run_local("heal")
        require_condition(
            wait_until(lambda: get_region_state(home_url).get("state") == "backfilling", 40), "backfilling"
        )

        cluster.run_local("kill", node)
        log_offset = len(cluster.read_log(node))
        cluster.run_local("start", node, *([] if IS_CONTROL else ["--wipe"]))
        message = f"Shard {shard} has reached the read point"
        wait_until(lambda: message in cluster.read_log(node)[log_offset:], 45)
        statuses, response = sample_reads(region_url, "categories", 10)
        health = send_request("GET", f"{region_url}/_cluster/health/categories").body
        summary = f"{health['status']} with active_shards {health['active_shards']} and problems {health['problems']}"
        log_step(f"statuses {dict(statuses)}, last {describe_response(response)}; health {summary}")
        if (
            count_documents(region_url, "categories").status == 503
            and 200 not in statuses
            and health["status"] != "red"
        ):
            return [f"every read of categories gets {describe_response(response)}, but its health is {summary}"]
        return []


run_reproduction(reproduce)
