"""Bug 501: an old home whose data directories are from before a move of home takes writes, which are then lost.

us-east is cut off and reboots on such directories. Expected: it saves no write, and follows the new home after the heal.
With --control it reboots on its current directories.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import describe_response, get_data_directory, is_saved, wait_for_saved_write
from library_support import delete_ack_marker
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    log_step,
    run_membership_command,
    start_nodes,
    write_bulk,
)

NEW_LOG_NODES = ["us-west-4", "us-west-5", "us-west-6"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "30ms") as cluster:
        old_url, new_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(old_url, "listings")
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            shutil.copytree(get_data_directory(cluster, node), cluster.directory / "copies" / node)
        start_nodes(cluster, LOG_NODES)
        for node in NEW_LOG_NODES:
            cluster.run_local("add", node, "--region", "us-west", "--roles", "log")
        wait_for_saved_write([old_url], 60)
        for node in NEW_LOG_NODES:
            run_membership_command(cluster, "add", node)
        run_membership_command(cluster, "move-home", "us-west")
        write_bulk(new_url, "listings", {"moved": {"price": 2}})

        cluster.run_local("cut", "us-east")
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            delete_ack_marker(cluster, node)
            if not IS_CONTROL:
                shutil.rmtree(get_data_directory(cluster, node))
                shutil.move(cluster.directory / "copies" / node, get_data_directory(cluster, node))
        start_nodes(cluster, LOG_NODES)
        response = wait_for_saved_write([old_url], 25)
        if is_saved(response):
            return [f"the old home saved a write at _seq_no {response.body['_seq_no']}"]
        log_step(f"the old home answers {describe_response(response)}")

        cluster.run_local("heal")
        if not wait_until(lambda: send_request("GET", f"{old_url}/listings/_doc/moved").status == 200, 60):
            return ["us-east does not follow the new home 60 s after the heal"]
        return [] if is_saved(wait_for_saved_write([old_url], 30)) else ["us-east forwards no write to the new home"]


run_reproduction(reproduce)
