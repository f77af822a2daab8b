"""FT-04: three emptied log nodes, whose cluster.yaml lacks a later log node, found a second history while that node runs.

With --control their file lists that node. With --paused, that node is paused while they start.
"""

import os
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import LOG_NODES, create_index, get_nodes, kill_nodes, run_membership_command, start_nodes

NEW_NODE = "us-east-4"


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, config_file = cluster.get_url(), cluster.directory / "cluster.yaml"
        create_index(url, "listings")
        outdated_config = config_file.read_text()
        cluster.run_local("add", NEW_NODE, "--region", "us-east", "--roles", "log")
        run_membership_command(cluster, "add", NEW_NODE)
        if not wait_until(lambda: get_nodes(url).get(NEW_NODE, {}).get("available"), 90):
            raise RuntimeError(f"{NEW_NODE} did not join within 90 s")
        kill_nodes(cluster, LOG_NODES)
        if not IS_CONTROL:
            config_file.write_text(outdated_config)
        if "--paused" in sys.argv:
            os.kill(cluster.get_pid(NEW_NODE), signal.SIGSTOP)
        start_nodes(cluster, LOG_NODES, "--wipe")
        time.sleep(15)
        os.kill(cluster.get_pid(NEW_NODE), signal.SIGCONT)
        if (NEW_NODE in config_file.read_text()) != IS_CONTROL:
            raise RuntimeError(f"{config_file} was rewritten")
        response = send_request("PUT", f"{url}/listings?timeout=5s", {})
        if cluster.read_log(LOG_NODES[0]).count("founding group") > 1:
            return [f"the emptied nodes have founded a group; creating the existing index gets {response.status}"]
        return []


run_reproduction(reproduce)
