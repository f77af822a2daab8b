"""OP-16, LM-01: during the upgrade from 0.2.0, `load` fails at an old gateway, and an old leader ignores `if_max_seq_no`.

Needs TIDEMARK_PREVIOUS_HOME (0.2.0). One follower is upgraded. With --control all nodes have this build.
"""

from harness import CLI, IS_CONTROL, run_cli, run_reproduction
from operator_support import describe_result, read_sources
from upgrade_support import Deployment, get_previous_home, require_status


def reproduce() -> list[str]:
    with Deployment() as deployment:
        deployment.start_nodes(CLI if IS_CONTROL else get_previous_home() / "bin/tidemark")
        deployment.require_green()
        require_status(deployment.send_request("PUT", "/listings", {}), 200)
        leader = deployment.send_request("GET", "/_replication").body["leader"]
        upgraded_node = next(node for node in deployment.node_names if node != leader)
        deployment.stop_node(upgraded_node)
        deployment.start_node(upgraded_node)
        deployment.require_green()

        violations = []
        path = "/listings/_doc/1?version=5&version_type=external"
        require_status(deployment.send_request("PUT", path, {"status": "sold"}, upgraded_node), 201)
        response = deployment.send_request(
            "PUT", "/listings/_doc/1?if_max_seq_no=0", {"status": "available"}, upgraded_node
        )
        if response.status == 200:
            violations.append(f"a write with if_max_seq_no=0 replaced a later write: {response.body}")
        input_file = deployment.directory / "listings.csv"
        input_file.write_text("id,status\na,available\nb,sold\n")
        for node in (upgraded_node, leader):
            url, index = deployment.get_url(node), f"loaded-{node}"
            result = run_cli("load", "--url", url, "--index", index, input_file, check=False)
            expected = {"a": {"id": "a", "status": "available"}, "b": {"id": "b", "status": "sold"}}
            if result.returncode != 0 or read_sources(url, index) != expected:
                violations.append(f"load through {node} (upgraded: {node == upgraded_node}): {describe_result(result)}")
        return violations


run_reproduction(reproduce)
