"""OP-11, FT-13: a region never reconnects if home's three nodes are replaced while it is cut off.

The region knows only the removed nodes, and no new node of home contacts it. A restart with the current cluster.yaml does
not help, because the stored topology overrides the file. With --control, only two of the three nodes are replaced.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_index,
    get_nodes,
    get_replication,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    run_membership_command,
    run_parallel,
    start_nodes,
    write_bulk,
)

OLD_NODES = LOG_NODES[:2] if IS_CONTROL else LOG_NODES
NEW_NODES = ["us-east-4", "us-east-5", "us-east-6"][: len(OLD_NODES)]
REGION_NODES = ["us-west-1", "us-west-2", "us-west-3"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        region_url = cluster.get_url("us-west")
        create_index(cluster.get_url(), "listings")
        write_bulk(cluster.get_url(), "listings", {"sold": {"title": "lamp"}})
        refresh_region(region_url)

        cluster.run_local("cut", "us-west")
        run_parallel(
            lambda node: cluster.run_local("add", node, "--region", "us-east", "--roles", "log,relay,index,gateway"),
            NEW_NODES,
        )
        run_membership_command(cluster, "add", *NEW_NODES)
        home_url = cluster.get_url(gateway_index=-1)
        for node in OLD_NODES:
            node_url = f"{home_url}/_cluster/nodes/{node}"
            wait_until(lambda: send_request("POST", f"{node_url}/_drain").status == 200, 60, 1)
            if not wait_until(lambda: get_nodes(home_url).get(node, {}).get("safe_to_stop"), 240, 0.5):
                raise RuntimeError(f"{node} is not drained: {get_nodes(home_url).get(node)}")
            if not wait_until(lambda: send_request("DELETE", node_url).status in (200, 404), 60, 1):
                raise RuntimeError(f"{node} cannot be removed")
            log_step(f"removed {node}")
        cluster.run_local("remove", *OLD_NODES)
        require_success("DELETE", f"{home_url}/listings/_doc/sold")
        cluster.run_local("heal")
        log_step("healed the link")

        def has_caught_up() -> bool:
            return send_request("GET", f"{region_url}/listings/_doc/sold").status == 404

        def describe_region() -> str:
            read = send_request("GET", f"{region_url}/listings/_doc/sold?filter_path=found,_replication")
            write = send_request("PUT", f"{region_url}/listings/_doc/new", {"title": "chair"})
            state = get_replication(home_url)["regions"].get("us-west", {}).get("state")
            return f"home reports it as [{state}], a write through it gets {write.status}, and the deleted document gets {read.status} {read.body}"

        if wait_until(has_caught_up, 60, 1):
            log_step("us-west has caught up")
            return []
        violations = [f"us-west has not reconnected 60 s after the heal: {describe_region()}"]
        kill_nodes(cluster, REGION_NODES)
        start_nodes(cluster, REGION_NODES)
        if not wait_until(has_caught_up, 45, 1):
            violations.append(
                f"us-west has not reconnected 45 s after a restart with the current cluster.yaml: {describe_region()}"
            )
        return violations


run_reproduction(reproduce)
