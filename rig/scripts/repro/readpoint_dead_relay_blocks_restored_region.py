"""OP-03, FT-02, BR-02: a region with one dead relay does not follow a restored home, although it has nothing after the backup.

Expected: a write after the restore reaches us-west. The script then drains the dead node, as docs/backup.md advises.
With --control, the node stays up.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    create_backup,
    create_index,
    get_health,
    get_replication,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    restore_home,
    run_membership_command,
    wait_for_green,
    write_bulk,
)

DEAD_RELAY = "us-west-1"


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_index(url, "listings")
        write_bulk(url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        wait_for_green(region_url)
        if not IS_CONTROL:
            kill_nodes(cluster, [DEAD_RELAY])
        backup_directory = create_backup(cluster)
        restore_home(cluster, backup_directory, "--skip-exports")
        write_bulk(url, "listings", {"sold": None})

        def has_delete() -> bool:
            return send_request("GET", f"{region_url}/listings/_doc/sold").status == 404

        if wait_until(has_delete, 25):
            return []
        violations = ["us-west lacks a saved delete after 25 s"]
        log_step(f"{get_replication(url)['regions']['us-west']}; {get_health(region_url)['problems']}")
        drain_url = f"{url}/_cluster/nodes/{DEAD_RELAY}/_drain"
        response = send_request("POST", drain_url)
        log_step(f"drain: {response.status} {str(response.body)[:300]}")
        if response.status >= 300:
            cluster.run_local("add", "us-west-4", "--region", "us-west", "--roles", "relay,index")
            run_membership_command(cluster, "add", "us-west-4", check=False)
            time.sleep(3)
            require_success("POST", drain_url)
        if not wait_until(has_delete, 40):
            violations.append(f"and 40 s after the drain of {DEAD_RELAY}: {get_health(region_url)['problems']}")
        return violations


run_reproduction(reproduce)
