"""Bug 297: a gateway that has shown a delete shows the document again, after a restore on empty machines.

Only the dedicated gateway us-east-4 survives home's region, and us-west was cut off before the delete. Expected: `recover`
exits with 1, and no gateway of us-east shows the document before the operator accepts the loss. With --exported, us-west has
an earlier write that the backup lacks. With --control, it is never cut off, and `recover` succeeds.
"""

import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_recovery_support import restore_on_empty_machines, run_recover
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    resume_writes,
    run_membership_command,
    run_reseed,
    wait_for_green,
    write_bulk,
)

IS_EXPORTED = "--exported" in sys.argv


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "30ms") as cluster:
        cluster.run_local("add", "us-east-4", "--region", "us-east", "--roles", "gateway")
        run_membership_command(cluster, "add", "us-east-4")
        home_urls, remote_url = [cluster.get_url(), cluster.get_url(gateway_index=2)], cluster.get_url("us-west")
        create_index(home_urls[0], "listings")
        write_bulk(home_urls[0], "listings", {"sold": {"price": 1}})
        refresh_region(remote_url)
        backup_directory = create_backup(cluster)
        if IS_EXPORTED:
            write_bulk(home_urls[0], "listings", {"other": {"price": 2}})
            refresh_region(remote_url)
        if not IS_CONTROL:
            cluster.run_local("cut", "us-west")
        write_bulk(home_urls[0], "listings", {"sold": None})
        refresh_region(home_urls[1])
        if IS_CONTROL:
            refresh_region(remote_url)
        kill_nodes(cluster, LOG_NODES)
        cluster.run_local("heal")
        restore_on_empty_machines(cluster, backup_directory)

        violations = []
        exit_code = run_recover(cluster, remote_url, backup_directory).returncode
        if exit_code != (0 if IS_CONTROL else 1):
            violations.append(f"recover exited with {exit_code}")
        if wait_until(
            lambda: any(send_request("GET", f"{url}/listings/_doc/sold").status == 200 for url in home_urls), 10
        ):
            violations.append("us-east shows the deleted document again")
        if exit_code and IS_EXPORTED:
            run_recover(cluster, remote_url, backup_directory, "--allow-missing-writes")
        elif exit_code:
            run_reseed(remote_url)
            resume_writes(remote_url)
        for url in home_urls:
            wait_for_green(url, 60)
        return violations


run_reproduction(reproduce)
