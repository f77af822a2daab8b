"""Bug 1243: a restore in another region is abandoned before `recover`, and its snapshot still fences the intact home.

The restored log nodes are stopped during the write hold, before the cut heals. With --control they never start.
"""

import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from operator_recovery_support import NEW_LOG_NODES, restore_in_us_west
from operator_restore_support import create_cluster
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_health,
    kill_nodes,
    log_step,
    refresh_region,
    wait_for_leader,
    write_bulk,
)


def reproduce() -> list[str]:
    with create_cluster(2, "--set=timer_scale=3", "--set=raft.election_timeout=1s") as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings")
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"replicated": {"price": 1}})
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        write_bulk(home_url, "listings", {"only-at-home": {"price": 2}})
        if not IS_CONTROL:
            restore_in_us_west(cluster, backup_directory)
            wait_until(lambda: send_request("GET", f"{url}/_replication").body.get("write_hold"), 90)
            log_step(f"the restored home has the leader {wait_for_leader(url)}")
            time.sleep(5)
            kill_nodes(cluster, NEW_LOG_NODES)
        cluster.run_local("heal")
        time.sleep(20)
        violations = []
        if fenced_nodes := [node for node in LOG_NODES if "is fenced" in cluster.read_log(node)]:
            violations.append(f"the log nodes {fenced_nodes} of the only running home are fenced")
        for gateway_url in home_url, url:
            path = f"{gateway_url}/listings/_doc/later?refresh=true&timeout=5s"
            if not wait_until(lambda: send_request("PUT", path, {"price": 3}).status in (200, 201), 20):
                violations.append(f"{gateway_url} takes no write with refresh: {get_health(gateway_url)['problems']}")
        return violations


run_reproduction(reproduce)
