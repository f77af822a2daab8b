"""One gateway starts with an empty disk during the hold of a restore that is then abandoned, and fences the intact home.

With --control, the gateway restarts with its disk.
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
    run_membership_command,
    wait_for_leader,
    write_bulk,
)

GATEWAY = "us-west-9"
MAX_RESTART_COUNT = 4


def reproduce() -> list[str]:
    with create_cluster(2, "--set=timer_scale=3", "--set=raft.election_timeout=1s") as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        cluster.run_local("add", GATEWAY, "--region=us-west", "--roles=gateway")
        run_membership_command(cluster, "add", GATEWAY)
        create_index(home_url, "listings")
        time.sleep(5)
        backup_directory = create_backup(cluster)
        write_bulk(home_url, "listings", {"replicated": {"price": 1}})
        refresh_region(url)
        cluster.run_local("cut", "us-east")
        restore_in_us_west(cluster, backup_directory)
        wait_until(lambda: send_request("GET", f"{url}/_replication").body.get("write_hold"), 90)
        log_step(f"the restored home has the leader {wait_for_leader(url)}")
        # The first answer to the gateway's gossip decides, so the restart is repeated.
        for restart_count in range(1, MAX_RESTART_COUNT + 1):
            kill_nodes(cluster, [GATEWAY])
            cluster.run_local("start", GATEWAY, *([] if IS_CONTROL else ["--wipe"]))
            time.sleep(4)
            if b"holds" in (cluster.directory / "data" / GATEWAY / "node.topology").read_bytes():
                log_step(f"{GATEWAY} has stored the restored topology after restart_count={restart_count}")
                break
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
