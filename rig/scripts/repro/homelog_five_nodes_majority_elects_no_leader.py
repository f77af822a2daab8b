"""Three of five log nodes run with intact disks and acknowledgement markers, and elect no leader.

Promises FT-17 and FT-20. While one of five log nodes is down, two others are restarted one after the other, and each
recovers under a new member id. Then the last two nodes are killed, and the first one returns. Expected: writes resume,
because a majority is up and no machine has rebooted. With --control, the two restarts are omitted.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from homelog_support import (
    create_index,
    describe_response,
    is_running,
    is_saved,
    list_gateway_urls,
    list_log_nodes,
    load_documents,
    print_step,
    require_condition,
    start_and_await_recovery,
    wait_for_saved_write,
)

WRITE_TIMEOUT_SECONDS = 45
RETURNING_NODE = "us-east-1"
RESTARTED_NODES = ["us-east-2", "us-east-3"]
KILLED_NODES = ["us-east-4", "us-east-5"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--log-nodes", 5) as cluster:
        urls = list_gateway_urls(cluster)
        create_index(urls[0])
        load_documents(urls[0], "first", 100)
        cluster.run_local("kill", RETURNING_NODE)
        for node in [] if IS_CONTROL else RESTARTED_NODES:
            cluster.run_local("stop", node)
            start_and_await_recovery(cluster, node)
            print_step(f"{node} was restarted and has recovered")
        require_condition(is_saved(wait_for_saved_write(urls, 60)), "no write is saved with four of five log nodes")
        for node in KILLED_NODES:
            cluster.run_local("kill", node)
        admission_count = cluster.read_log(RETURNING_NODE).count("resumes with")
        cluster.run_local("start", RETURNING_NODE)
        # On a busy machine, the time until the node may vote must not count against WRITE_TIMEOUT_SECONDS.
        wait_until(lambda: cluster.read_log(RETURNING_NODE).count("resumes with") > admission_count, 120)
        print_step(f"killed {KILLED_NODES}, started {RETURNING_NODE}")
        response = wait_for_saved_write(urls, WRITE_TIMEOUT_SECONDS)
        if is_saved(response):
            print_step("writes have resumed")
            return []
        running_nodes = [node for node in list_log_nodes(cluster) if is_running(cluster, node)]
        require_condition(len(running_nodes) == 3, f"expected 3 running log nodes, got {running_nodes}")
        return [
            f"{running_nodes} are a majority with intact disks and markers, but saved no write for "
            f"{WRITE_TIMEOUT_SECONDS} s: {describe_response(response)}"
        ]


run_reproduction(reproduce)
