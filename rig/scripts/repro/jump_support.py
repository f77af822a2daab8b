"""Helper of the scripts that need home's positions at the wall clock's microseconds (LostHistoryGuard)."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, send_request, wait_until
from operator_support import LOG_NODES, kill_nodes, log_step, start_nodes, wait_for_green

MIN_CLOCK_SEQ_NO = 10**15


def restart_home_under_writes(cluster: Cluster, index: str = "listings", nodes: list[str] = LOG_NODES) -> int:
    """Restarts all log nodes on their current disks while a client writes, and returns the _seq_no of that write."""
    url = cluster.get_url()

    def try_write() -> int:
        response = send_request("PUT", f"{url}/{index}/_doc/during-restart", {"price": 1})
        return response.body["_seq_no"] if response.status in (200, 201) else 0

    for _ in range(3):
        kill_nodes(cluster, nodes)
        with ThreadPoolExecutor() as executor:
            start = executor.submit(start_nodes, cluster, nodes)
            seq_no = wait_until(try_write, 120, 0.02)
            start.result()
        wait_for_green(url)
        log_step(f"the first write after the restart has _seq_no {seq_no}")
        if seq_no > MIN_CLOCK_SEQ_NO:
            break
    return seq_no
