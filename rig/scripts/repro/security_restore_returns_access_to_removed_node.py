"""Bug 923: a gateway that was removed after the backup reads current data again after `recover`, and one that the catalog has never
recorded does so despite `cluster revoke`. --control stops both.
"""

import time

from harness import IS_CONTROL, run_reproduction, wait_until
from library_support import require_condition
from operator_recovery_support import run_recover
from operator_restore_support import create_cluster
from operator_support import LOG_NODES, create_backup, kill_nodes, restore_node, run_membership_command, start_nodes
from security_support import export_admin_credentials, require_success, send_secure_request

REMOVED_NODE, UNRECORDED_NODE = "us-west-4", "us-west-5"


def reproduce() -> list[str]:
    with create_cluster(2, "--secure") as cluster:

        def get_status(method: str, url: str, body: dict | None = None) -> int:
            return send_secure_request(cluster, "admin", method, url, body).status

        def add_gateway(node: str) -> str:
            cluster.run_local("add", node, "--region", "us-west", "--roles", "gateway")
            return cluster.get_url("us-west", -1)

        export_admin_credentials(cluster)
        url = cluster.get_url("us-west")
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/listings", {}))
        removed_url = add_gateway(REMOVED_NODE)
        run_membership_command(cluster, "add", REMOVED_NODE)
        backup_directory = create_backup(cluster)
        run_membership_command(cluster, "remove", REMOVED_NODE)
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/listings/_doc/1?refresh=true", {}))
        kill_nodes(cluster, LOG_NODES)
        for node in LOG_NODES:
            restore_node(cluster, backup_directory, node)
        start_nodes(cluster, LOG_NODES)
        result = run_recover(cluster, url, backup_directory)
        require_condition("left after the backup" in result.stderr, "recover names the removed node")

        unrecorded_url = add_gateway(UNRECORDED_NODE)
        require_condition(
            wait_until(lambda: get_status("GET", f"{unrecorded_url}/listings/_doc/1") == 200, 60),
            "a certificate of a name outside the topology gives access",
        )
        run_membership_command(cluster, "revoke", UNRECORDED_NODE)
        if IS_CONTROL:
            kill_nodes(cluster, [REMOVED_NODE, UNRECORDED_NODE])
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/listings/_doc/2?refresh=true", {}))
        time.sleep(10)
        violations = [
            f"node {node} has read a document that was saved after its removal"
            for node, node_url in {REMOVED_NODE: removed_url, UNRECORDED_NODE: unrecorded_url}.items()
            if get_status("GET", f"{node_url}/listings/_doc/2") == 200
        ]
        if not IS_CONTROL:
            run_membership_command(cluster, "add", REMOVED_NODE)
            if not wait_until(lambda: get_status("GET", f"{removed_url}/listings/_doc/2") == 200, 60):
                violations.append(f"node {REMOVED_NODE} has no access after `cluster add`")
        return violations


run_reproduction(reproduce)
