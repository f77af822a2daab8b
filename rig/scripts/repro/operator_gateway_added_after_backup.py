"""OP-06, OP-07: nodes that were added after the backup must not serve the lost history after the re-seed, and can be added again.

Two voting relays of us-west are replaced by nodes that also have replicas and gateways. After the restore, the old relays start
empty, as docs/backup.md says. With --control, the backup is taken after the replacements.
"""


from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_backup,
    create_index,
    is_refused_by_hold,
    kill_nodes,
    log_step,
    refresh_region,
    restore_home,
    resume_writes,
    run_membership_command,
    run_reseed,
    start_nodes,
    wait_for_mismatch,
    write_bulk,
)

REPLACEMENTS = {"us-west-1": "us-west-4", "us-west-2": "us-west-5"}


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--replicas", 2) as cluster:
        url, member_url = cluster.get_url(), cluster.get_url("us-west", -1)
        create_index(url, "listings")
        backup_directory = create_backup(cluster)
        for old_node, new_node in REPLACEMENTS.items():
            cluster.run_local("add", new_node, "--region", "us-west", "--roles", "relay,index,gateway")
            run_membership_command(cluster, "replace", old_node, new_node)
            kill_nodes(cluster, [old_node])
        added_url = cluster.get_url("us-west", -1)
        if IS_CONTROL:
            backup_directory = create_backup(cluster, "later-backup")
        write_bulk(url, "listings", {"lost": {"price": 1}})
        refresh_region(added_url)

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-west"):
            raise RuntimeError("us-west reports no history mismatch")
        if not IS_CONTROL:
            start_nodes(cluster, list(REPLACEMENTS), "--wipe")
        run_reseed(url, timeout=90)
        if not wait_until(lambda: is_refused_by_hold(send_request("GET", f"{member_url}/listings/_doc/lost")), 30):
            return ["during the hold, a gateway of the backup does not refuse reads after the re-seed"]
        if send_request("GET", f"{added_url}/listings/_doc/lost").status == 200:
            return ["during the hold, the added gateway serves the lost history after the re-seed"]
        resume_writes(url)

        def get_status(gateway_url: str) -> int:
            return send_request("GET", f"{gateway_url}/listings/_doc/lost").status

        if not wait_until(lambda: get_status(member_url) == 404, 30):
            return [f"after the re-seed, a gateway of the backup answers {get_status(member_url)}"]
        response = send_request("GET", f"{added_url}/listings/_doc/lost")
        log_step(f"the added gateway answers {response.status}: {response.body}")
        violations = ["the added gateway serves the lost history"] if response.status == 200 else []
        run_membership_command(cluster, "add", *REPLACEMENTS.values())
        if not wait_until(lambda: get_status(added_url) == 404, 30):
            violations.append(f"after 'cluster add', the gateway answers {get_status(added_url)}")
        return violations


run_reproduction(reproduce)
