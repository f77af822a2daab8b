"""BR-02, WR-16: a leader change during a bulk load disables flow control, and a connected region falls far behind.

Clients offer 1,200 writes/s of 10 kB; the 25 Mbit/s link takes about 400, so flow control holds them to that. The leader
then gets SIGTERM, as in a rolling restart (with --kill: SIGKILL). Expected: the lag stays near 3 s. --control stops a
follower. Home needs about four free cores to exceed the link's rate.
"""

import signal
import sys

from harness import IS_CONTROL, Cluster, run_reproduction
from history_support import check_flow_control, list_nodes, send_signal


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "150ms", "--bandwidth", "25mbit", "--heap", "1g") as cluster:
        leader = cluster.get_leader()
        stopped_node = next(node for node in list_nodes(cluster, "us-east", "log") if (node == leader) != IS_CONTROL)
        return check_flow_control(
            cluster.get_url(gateway_index=int(stopped_node == "us-east-2")),
            cluster.get_url("us-west"),
            lambda: send_signal(cluster, stopped_node, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM),
        )


run_reproduction(reproduce)
