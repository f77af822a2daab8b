"""HD-05: a restored home continues the backup's rebuild during the write hold, and `recover` then keeps that result.

Trigger: the backup is taken while a rebuild runs that exposes the hidden field `phone`. backfill.max_rate stands in for a large index.
The operator aborts that rebuild, and home is destroyed. It is restored on empty machines, whose region finishes the rebuild before
`recover` runs. Expected: `phone` stays hidden, or exit code 1. With --finish, the lost history has completed the rebuild instead, and
`recover` must exit with 0 and serve the new layout. With --control, the backup is taken after the end of the rebuild.
"""

import os
import sys

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from operator_recovery_support import read_current_sources, restore_on_empty_machines, run_recover
from operator_restore_support import create_cluster
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    write_bulk,
)

FINISHES = "--finish" in sys.argv
MAPPINGS = {"dynamic": False, "properties": {"price": {"type": "long"}}}


def get_states(url: str) -> dict[str, str]:
    response = send_request("GET", f"{url}/listings/_rebuild")
    return (
        {name: region["state"] for name, region in response.body["regions"].items()} if response.status == 200 else {}
    )


def set_backfill_rate(url: str, rate: str | None) -> None:
    require_success("PUT", f"{url}/_cluster/settings", {"persistent": {"backfill.max_rate": rate}})


def reproduce() -> list[str]:
    with create_cluster(2, "--set", "timer_scale=3", "--set", "tick_interval=500ms") as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        create_index(home_url, "listings", {"number_of_shards": 1}, MAPPINGS | {"_source": {"excludes": ["phone"]}})
        sources = {str(number): {"phone": "555", "padding": os.urandom(2000).hex()} for number in range(1000)}
        write_bulk(home_url, "listings", sources)
        refresh_region(url)
        set_backfill_rate(home_url, "100kbit")
        rebuild = {"mappings": MAPPINGS, "source": "home", "confirm_field_changes": ["_source"]}
        require_success("POST", f"{home_url}/listings/_rebuild", rebuild)
        backup_directory = None if IS_CONTROL else create_backup(cluster)
        if "active" in get_states(home_url).values():
            raise RuntimeError(f"a region has switched before the end of the backup: {get_states(home_url)}")
        if not FINISHES:
            require_success("DELETE", f"{home_url}/listings/_rebuild")
        set_backfill_rate(home_url, None)
        if FINISHES and not wait_until(lambda: set(get_states(home_url).values()) == {"active"}, 90):
            raise RuntimeError(f"the rebuild has the states {get_states(home_url)} after 90 s")
        backup_directory = backup_directory or create_backup(cluster)
        write_bulk(home_url, "listings", {"late": {"phone": "556", "price": 1}})
        expected = read_current_sources(url, "listings")["late"]

        kill_nodes(cluster, LOG_NODES)
        restore_on_empty_machines(cluster, backup_directory)
        set_backfill_rate(home_url, None)
        wait_until(lambda: get_states(home_url).get("us-east") == "active", 30)
        log_step(f"during the hold, the rebuild has the states {get_states(home_url)}")
        if (exit_code := run_recover(cluster, url, backup_directory).returncode) != 0:
            status = send_request("PUT", f"{url}/listings/_doc/next", {"price": 3}).status
            return [f"recover exits with {exit_code}, and a write gets {status}"] if FINISHES else []
        actual = {region: read_current_sources(region, "listings")["late"] for region in (home_url, url)}
        return [
            f"{region} returns {source}, expected {expected}" for region, source in actual.items() if source != expected
        ]


run_reproduction(reproduce)
