"""After a restore with `resume-writes --skip-exports`, a gateway that was revoked after the backup reads and deletes documents.

With --control, `export` and `load` end the write hold instead.
"""

import time

from harness import IS_CONTROL, run_cli, run_reproduction, wait_until
from library_support import require_condition
from operator_restore_support import create_cluster
from operator_support import (
    LOG_NODES,
    create_backup,
    describe_result,
    kill_nodes,
    log_step,
    restore_node,
    resume_writes,
    run_export,
    run_load,
    run_membership_command,
    run_parallel,
    start_nodes,
)
from security_support import export_admin_credentials, require_success, send_secure_request

REMOVED_NODE, REVOKED_NODE = "us-west-4", "us-west-5"


def reproduce() -> list[str]:
    with create_cluster(2, "--secure", "--set=timer_scale=3", "--set=raft.election_timeout=1s") as cluster:

        def get_status(method: str, url: str, body: dict | None = None) -> int:
            return send_secure_request(cluster, "admin", method, url, body).status

        export_admin_credentials(cluster)
        url = cluster.get_url("us-west")
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/listings", {}))
        backup_directory = create_backup(cluster)
        urls_by_node = {}
        for node in REMOVED_NODE, REVOKED_NODE:
            cluster.run_local("add", node, "--region=us-west", "--roles=gateway")
            urls_by_node[node] = cluster.get_url("us-west", -1)
        run_membership_command(cluster, "add", REMOVED_NODE)
        run_membership_command(cluster, "remove", REMOVED_NODE)
        run_membership_command(cluster, "revoke", REVOKED_NODE)
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/listings/_doc/1?refresh=true", {}))
        require_condition(
            all(get_status("GET", f"{node_url}/listings/_doc/1") != 200 for node_url in urls_by_node.values()),
            "neither gateway has access before the restore",
        )

        kill_nodes(cluster, LOG_NODES)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        require_condition(wait_until(lambda: get_status("GET", f"{url}/_replication") == 200, 180), "home answers")
        export_file = cluster.directory / "listings.ndjson"
        if IS_CONTROL:
            run_export(url, backup_directory, "listings", export_file).check_returncode()
        else:
            resume_writes(url)
        log_step("reseed: " + describe_result(run_cli("reseed", "--url", url, "--discard-region-data", check=False)))
        if IS_CONTROL:
            run_load(url, "listings", export_file).check_returncode()
        require_condition(
            wait_until(lambda: get_status("PUT", f"{url}/listings/_doc/2?refresh=true", {}) in (200, 201), 90),
            "a write is saved after the restore",
        )
        time.sleep(10)
        violations = []
        for node, node_url in urls_by_node.items():
            require_success(
                send_secure_request(cluster, "admin", "PUT", f"{url}/listings/_doc/{node}?refresh=true", {})
            )
            statuses = [get_status(method, f"{node_url}/listings/_doc/{node}") for method in ("GET", "DELETE")]
            log_step(f"GET and DELETE through {node}: {statuses}")
            if 200 in statuses:
                violations.append(f"GET and DELETE of a new document through {node} get {statuses}, expected 503")
        return violations


run_reproduction(reproduce)
