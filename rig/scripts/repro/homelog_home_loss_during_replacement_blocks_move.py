"""The loss of home while a log node is being replaced there must be survived like any other (LR-01, LR-05, LR-06, WR-05).

The log nodes are 2+2+1, and us-east-4 is a spare. us-east-1 is lost. Home is destroyed once us-east-4 is its successor, before its admission.
Expected: no write fails in the other regions, a move of home to the surviving region that does not lead ends within 30 s, and the
old home is green within 60 s of its return with one current, one old and two empty disks.
--control destroys home before us-east-1 counts as lost. --slow-election sets raft.election_timeout=4s.
"""

import shutil
import sys
import time

from consensus_support import (
    EAST,
    EU,
    WEST,
    Workload,
    copy_disk,
    create_listing_index,
    create_settings,
    find_leader,
    get_port_options,
    is_green,
    list_gateways,
    read_node_list,
    replace_disk,
    set_replace_after,
    wait_for_write,
)
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import require_condition
from operator_support import LOG_NODES, get_health, kill_nodes, log_step, run_membership_command, start_nodes

SPARE = "us-east-4"
IS_ELECTION_SLOW = "--slow-election" in sys.argv


def reproduce() -> list[str]:
    settings = create_settings("raft.retention_bytes=256kb", *["raft.election_timeout=4s"] * IS_ELECTION_SLOW)
    with Cluster("--regions", 3, "--log-regions", 3, "--rtt", "80ms..130ms", *settings, *get_port_options()) as cluster:
        all_urls, home_url = [url for _, url in list_gateways(cluster)], cluster.get_url(EAST, 1)
        gateways = [(region, cluster.get_url(region, 1)) for region in (WEST, EU)]
        urls = [url for _, url in gateways]
        get_node = lambda name: read_node_list([home_url])["nodes"].get(name, {})
        create_listing_index(home_url)
        cluster.run_local("add", SPARE, "--region", EAST, "--roles", "log")
        run_membership_command(cluster, "add", SPARE)
        # Release 0.4.0 admits the node, and makes it a spare only once it is lost.
        has_joined = lambda: any(text in cluster.read_log(SPARE) for text in ("is a spare", "has recovered at"))
        require_condition(wait_until(has_joined, 60), f"{SPARE} is a spare or a member")
        copy_disk(cluster, "us-east-2")
        set_replace_after(home_url, "2s")
        kill_nodes(cluster, [SPARE])
        is_lost_spare = lambda: all(map(get_node(SPARE).get, ("lost", "spare_log_node")))
        require_condition(wait_until(is_lost_spare, 60), f"{SPARE} is a lost spare")
        start_nodes(cluster, [SPARE])
        require_condition(
            wait_until(lambda: get_node(SPARE).get("lost") is False and is_green(all_urls), 60), "all regions are green"
        )
        if IS_CONTROL:
            set_replace_after(home_url, "5m")
        kill_nodes(cluster, ["us-east-1"])
        require_condition(wait_for_write(urls, 30), "writes continue without us-east-1")
        with Workload(gateways, 0.1, 2000) as workload:
            has_successor = IS_CONTROL or wait_until(lambda: get_node(SPARE).get("spare_log_node") is False, 40, 0.02)
            require_condition(has_successor, f"{SPARE} is the successor")
            set_replace_after(home_url, "5m")
            start = time.monotonic()
            kill_nodes(cluster, [*LOG_NODES[1:], SPARE])
            time.sleep(12 if IS_ELECTION_SLOW else 5)
            log_step(f"after the loss of home: {workload.describe_period(start)}")
            violations = [
                f"a write got {write.status}: {write.error}" for write in workload.writes if not write.seq_no
            ][:1]
            leader = wait_until(lambda: find_leader(urls), 30)
            require_condition(leader, "the surviving log nodes have a leader")
            target = WEST if leader.startswith(EU) else EU
            result = run_membership_command(cluster, "move-home", target, "--timeout", "30s", url=urls[0], check=False)
            if result.returncode != 0:
                violations.append(
                    f"after 30 s, the move to {target} waits for: {read_node_list(urls).get('home_move_blocker')}"
                )
            if not IS_ELECTION_SLOW:
                for node, disk in {"us-east-2": "old", "us-east-3": "empty", SPARE: "empty"}.items():
                    replace_disk(cluster, node, disk)
                shutil.rmtree(cluster.directory / "data/us-east-2/relay")
                start_nodes(cluster, [*LOG_NODES, SPARE])
                start = time.monotonic()
                if not wait_until(lambda: is_green(all_urls), 60, 0.5):
                    violations.append(f"60 s after its return, the old home has {get_health(home_url).get('problems')}")
                log_step(f"the wait for green ended after {time.monotonic() - start:.0f} s")
        return violations + workload.check_record() + workload.check_documents(urls)


run_reproduction(reproduce)
