"""Bugs 1560 and 1561: the delete that only a dedicated gateway has served is discarded without the operator's consent.

Only the gateway us-east-4 survives home's region, and us-west was cut off before the delete. By default the gateway is
paused during the restore and `recover`. With --restart, it reports the lost position to the relays and home, and restarts
before `recover`. Expected: `recover` exits with 1, and us-east does not show the deleted document.

The operator then accepts the loss: with --allow-missing-writes, with --drain by draining the paused gateway, and with
--restart by a re-seed. The paused gateway resumes. Expected: us-east shows a new write, and the gateway that was paused does
not show the deleted document. With --control, the gateway is neither paused nor restarted.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_recovery_support import restore_on_empty_machines, run_recover
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    require_success,
    resume_writes,
    run_membership_command,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)
from storage_support import build_up_options

GATEWAY = "us-east-4"
IS_RESTARTED = "--restart" in sys.argv and not IS_CONTROL
IS_PAUSED = "--restart" not in sys.argv and not IS_CONTROL
IS_DRAINED = "--drain" in sys.argv and IS_PAUSED


def reproduce() -> list[str]:
    with Cluster(*build_up_options("--regions", 2, "--rtt", "30ms")) as cluster:
        cluster.run_local("add", GATEWAY, "--region", "us-east", "--roles", "gateway")
        run_membership_command(cluster, "add", GATEWAY)
        home_url, gateway_url = cluster.get_url(), cluster.get_url(gateway_index=2)
        remote_url = cluster.get_url("us-west")
        create_index(home_url, "listings")
        write_bulk(home_url, "listings", {"sold": {"price": 1}})
        refresh_region(remote_url)
        backup_directory = create_backup(cluster)
        cluster.run_local("cut", "us-west")
        write_bulk(home_url, "listings", {"sold": None})
        refresh_region(gateway_url)
        if send_request("GET", f"{gateway_url}/listings/_doc/sold").status != 404:
            raise RuntimeError(f"{GATEWAY} does not show the delete")
        if IS_PAUSED:
            cluster.run_local("pause", GATEWAY)
        kill_nodes(cluster, LOG_NODES)
        cluster.run_local("heal")
        restore_on_empty_machines(cluster, backup_directory)
        if not IS_PAUSED and not wait_for_mismatch(home_url, "us-east", 60):
            raise RuntimeError("home has no report of a mismatch after 60 s")
        if IS_RESTARTED:
            cluster.run_local("stop", GATEWAY)
            cluster.run_local("start", GATEWAY)
            time.sleep(3)

        violations = []
        if run_recover(cluster, remote_url, backup_directory).returncode == 0:
            violations.append("recover exited with 0")
        if wait_until(lambda: send_request("GET", f"{home_url}/listings/_doc/sold").status == 200, 10):
            violations.append("us-east shows the deleted document again")

        if IS_PAUSED:
            if IS_DRAINED:
                run_membership_command(cluster, "drain", GATEWAY)
            options = [] if IS_DRAINED else ["--allow-missing-writes"]
            if run_recover(cluster, remote_url, backup_directory, *options).returncode != 0:
                violations.append("recover failed after the operator accepted the loss")
            wait_until(lambda: send_request("GET", f"{home_url}/listings/_doc/sold").status == 200, 30)
            cluster.run_local("resume", GATEWAY)
            time.sleep(10)
            if send_request("GET", f"{gateway_url}/listings/_doc/sold").status == 200:
                violations.append(f"{GATEWAY} shows the deleted document again without a re-seed")
        elif not violations:
            run_reseed(remote_url)
            resume_writes(remote_url)
        require_success("PUT", f"{home_url}/listings/_doc/new", {"price": 2})
        if not wait_until(lambda: send_request("GET", f"{home_url}/listings/_doc/new").status == 200, 15):
            violations.append("a saved write is invisible in us-east for 15 s")
        return violations


run_reproduction(reproduce)
