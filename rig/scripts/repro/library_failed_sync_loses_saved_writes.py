"""After one failed fsync, a log node acknowledges entries behind a hole in its Raft segment. A power loss loses them.

Promises WR-01, FT-07 and FT-19. Needs root, mkfs.ext4 and dumpe2fs. Each `log` directory is a thin-provisioned ext4
volume. A follower's pool is full during one bulk, so its fsync fails. Linux keeps the unwritten pages readable and
clean. The node reopens its log, reads those pages, syncs without an error, and home is green again.

By default one follower has that error. The other is then killed, 200 writes are saved, all nodes lose power, and the
leader returns with an empty disk. With --all-nodes, each node has the error in turn, with green in between, and then
all lose power; no node is down before that, and no disk is emptied.
Expected: every saved write is readable, and writes resume. With --control, no pool is ever full.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from library_support import (
    INDEX,
    LOG_NODES,
    Volume,
    create_index,
    describe_response,
    fill_file_system,
    find_log_lines,
    get_health,
    is_saved,
    log_step,
    require_condition,
    run_command,
    send_bulk,
    simulate_power_loss,
    start_cluster_on_volumes,
    start_nodes,
    wait_for_green,
    wait_for_saved_write,
)

AFFECTS_ALL_NODES = "--all-nodes" in sys.argv
WRITE_TIMEOUT_SECONDS = 45


def send_bulk_with_full_pool(cluster: Cluster, node: str, volume: Volume) -> dict[str, int]:
    """Saves one bulk while the pool of volume is full, frees the pool, and waits until node has recovered."""
    url = cluster.get_url()
    ids = [f"{node}-{number}" for number in range(400)]
    if IS_CONTROL:
        return send_bulk(url, ids)
    recovery_count = len(find_log_lines(cluster, node, "has recovered at"))
    filler = fill_file_system(volume.pool_directory)
    saved_writes = send_bulk(url, ids)
    failures = wait_until(lambda: find_log_lines(cluster, node, "failed, and is reopened"), 10, interval=0.05)
    filler.unlink()
    log_step(f"{node}: {require_condition(failures, f'the log of {node} fails')[0][-220:]}")
    has_recovered = wait_until(lambda: len(find_log_lines(cluster, node, "has recovered at")) > recovery_count, 60)
    require_condition(has_recovered and wait_for_green(url), f"{node} recovers and home is green")
    log_step(f"{node} has recovered, and home is green")
    return saved_writes


def reproduce() -> list[str]:
    with start_cluster_on_volumes(LOG_NODES, "log", "--regions", 1, "--heap", "1g", is_thin=True) as (cluster, volumes):
        url = cluster.get_url()
        create_index(url, replica_count=2)
        leader = require_condition(wait_until(cluster.get_leader, 30), "a leader is elected")
        followers = [node for node in LOG_NODES if node != leader]
        saved_writes: dict[str, int] = {}
        for node in [*followers, leader] if AFFECTS_ALL_NODES else followers[1:]:
            saved_writes |= send_bulk_with_full_pool(cluster, node, volumes[node])
        if not AFFECTS_ALL_NODES:
            cluster.run_local("kill", followers[0])
            url = cluster.get_url(gateway_index=1)
        later_writes = send_bulk(url, [f"later-{number}" for number in range(200)], padding_bytes=10)
        require_condition(len(later_writes) == 200, "the 200 later writes are saved")
        saved_writes |= later_writes
        last_seq_no = max(saved_writes.values())

        simulate_power_loss(cluster, volumes)
        if not AFFECTS_ALL_NODES:
            run_command("find", volumes[leader].mount_point, "-mindepth", 1, "-delete")
        start_nodes(cluster, LOG_NODES)
        log_step(
            f"restarted after the power loss; {len(saved_writes)} writes were saved, through _seq_no {last_seq_no}"
        )
        response = wait_for_saved_write(url, WRITE_TIMEOUT_SECONDS)
        for node in LOG_NODES:
            for line in find_log_lines(cluster, node, "corrupt file .*/ratis/")[:1]:
                log_step(f"{node}: {line[25:380]}")
        if not is_saved(response):
            return [
                f"no write was saved for {WRITE_TIMEOUT_SECONDS} s with all nodes up: {describe_response(response)}"
            ]

        # An update without a change is answered from the leader's store, and gets 404 if that lacks the document.
        body = "".join(f'{{"update":{{"_id":"{key}"}}}}\n{{"doc":{{"price":1}}}}\n' for key in saved_writes)
        items = send_request("POST", f"{url}/{INDEX}/_bulk", body).body["items"]
        lost_count = sum(item["update"]["status"] == 404 for item in items)
        log_step(f"the next write has _seq_no {response.body['_seq_no']}; health is {get_health(url)['status']}")
        return [f"home has lost {lost_count} of {len(saved_writes)} saved writes"] if lost_count else []


run_reproduction(reproduce)
