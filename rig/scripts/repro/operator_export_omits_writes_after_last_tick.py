"""OP-05: `export` omits confirmed writes that a region's relays hold after their last tick.

Home is killed between two ticks, which are far apart. With --control, a refresh precedes that.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    read_sources,
    refresh_region,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--set", "tick_interval=2s") as cluster:
        url, export_file = cluster.get_url(), cluster.directory / "listings.ndjson"
        create_index(url, "listings")
        backup_directory = create_backup(cluster)
        write_bulk(url, "listings", {name: {"price": 1} for name in ("kept", "edited", "deleted")})
        refresh_region(url)
        write_bulk(url, "listings", {"edited": {"price": 2}, "deleted": None, "created": {"price": 2}})
        write_bulk(url, "listings", {"edited": {"price": 3}})
        time.sleep(0.4)
        if IS_CONTROL:
            refresh_region(url)
        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        run_export(url, backup_directory, "listings", export_file).check_returncode()
        if ("created" in read_sources(url, "listings")) != IS_CONTROL:
            raise RuntimeError("a tick has preceded the kill")
        run_reseed(url)
        run_load(url, "listings", export_file).check_returncode()
        expected = {"kept": {"price": 1}, "edited": {"price": 3}, "created": {"price": 2}}
        sources = read_sources(url, "listings")
        return [] if sources == expected else [f"after the load the index has {sources}, expected {expected}"]


run_reproduction(reproduce)
