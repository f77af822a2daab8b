"""OP-15, OP-20: a restarted gateway is yellow for as long as a node that was replaced keeps running.

A rolling restart or upgrade waits for green, and so stops there. With --control, the removed node is stopped first.
Needs the tarball: `mvn -q verify -Dmaven.test.skip=true`.
"""

import time

from deployment_support import SecureDeployment, list_nodes
from harness import IS_CONTROL, PROJECT_DIRECTORY, run_reproduction, wait_until


def reproduce() -> list[str]:
    nodes = list_nodes("east")
    with SecureDeployment(PROJECT_DIRECTORY, nodes) as deployment:
        deployment.deploy_nodes(nodes, PROJECT_DIRECTORY)
        deployment.bootstrap_home(nodes[0])
        deployment.wait_for_green(nodes)
        deployment.create_index("east-1")
        deployment.replace_config_entry("east-1", "east-4")
        deployment.deploy_nodes(["east-4"], PROJECT_DIRECTORY)
        options = ["--config", deployment.config_directory / "cluster.yaml", "--url", deployment.get_url("east-3")]
        deployment.run_tool("cluster", "replace", "east-1", "east-4", *options)
        if IS_CONTROL:
            deployment.stop_nodes(["east-1"])
        time.sleep(3)
        deployment.stop_nodes(["east-2"])
        deployment.start_node("east-2")
        path = "/_cluster/health?wait_for_status=green&timeout=1s"
        wait_until(lambda: deployment.send_request("east-2", "GET", path).status == 200, 35)
        time.sleep(10)
        health = deployment.require_success("east-2", "GET", "/_cluster/health")
        return [] if health["status"] == "green" else [f"health is {health['status']}: {health['problems']}"]


run_reproduction(reproduce)
