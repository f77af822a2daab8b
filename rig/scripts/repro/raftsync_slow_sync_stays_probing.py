"""A follower that restarts with syncs of over 500 ms receives only 2 entries per second, and never catches up.

Promises FT-02 and FT-20. Needs root, mkfs.ext4 and gcc. One follower's fdatasync of a Raft segment takes 600 ms, as on
throttled network storage. It is restarted, and 20 s later the other follower is killed.
Expected: writes are saved in about a second, by the leader and the slow follower.
With --control, the syncs become slow only after the restart.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from library_support import (
    INDEX,
    LOG_NODES,
    create_index,
    is_saved,
    log_step,
    require_condition,
    start_cluster_on_volumes,
    wait_for_green,
    wait_for_saved_write,
)
from raftsync_support import enable_disk_faults

SYNC_DELAY_SECONDS = 0.6
CATCH_UP_SECONDS = 20
WRITES_PER_SECOND = 10
WRITE_TIMEOUT_SECONDS = 10


def measure_write_latency(url: str) -> float | None:
    """Returns the latency of one write in seconds, or None if it is not saved."""
    start_time = time.monotonic()
    response = send_request("POST", f"{url}/{INDEX}/_doc?timeout={WRITE_TIMEOUT_SECONDS}s", {"price": 1})
    return time.monotonic() - start_time if is_saved(response) else None


def count_failed_writes(url: str, duration_seconds: int) -> int:
    with ThreadPoolExecutor(200) as executor:
        futures = []
        for _ in range(duration_seconds * WRITES_PER_SECOND):
            futures.append(executor.submit(measure_write_latency, url))
            time.sleep(1 / WRITES_PER_SECOND)
    latencies = [future.result() for future in futures if future.result() is not None]
    log_step(
        f"{len(latencies)} of {len(futures)} writes are saved; the maximum latency is {max(latencies, default=0):.1f} s"
    )
    return len(futures) - len(latencies)


def reproduce() -> list[str]:
    with enable_disk_faults() as faults, start_cluster_on_volumes(LOG_NODES, "log/raft", "--regions", 1) as (
        cluster,
        volumes,
    ):
        leader = require_condition(wait_until(cluster.get_leader, 30), "a leader is elected")
        killed_follower, slow_follower = (node for node in LOG_NODES if node != leader)
        url = cluster.get_url(gateway_index=1)  # This gateway is on the last node, which is never killed_follower.
        create_index(url)
        require_condition(is_saved(wait_for_saved_write(url, 30)), "a first write is saved")
        cluster.run_local("kill", slow_follower)
        if not IS_CONTROL:
            faults.delay_syncs(volumes[slow_follower].mount_point, SYNC_DELAY_SECONDS)
        cluster.run_local("start", slow_follower)
        log_step(f"{slow_follower} has restarted; is_green={wait_for_green(url, CATCH_UP_SECONDS)}")
        if IS_CONTROL:
            faults.delay_syncs(volumes[slow_follower].mount_point, SYNC_DELAY_SECONDS)
        cluster.run_local("kill", killed_follower)
        failure_count = count_failed_writes(url, 20)
        faults.clear_rules()
        log_step(f"with fast syncs again: is_saved={is_saved(wait_for_saved_write(url, 10))}")
        return [f"{failure_count} writes failed, although two of three log nodes were up"] if failure_count else []


run_reproduction(reproduce)
