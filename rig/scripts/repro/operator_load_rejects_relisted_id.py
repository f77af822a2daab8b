"""OP-05: `load` cannot apply an exported document that was relisted while allow_recreate was temporarily true.

The backup has the id's tombstone. With --control, allow_recreate stays true.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    describe_result,
    read_sources,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, export_file = cluster.get_url(), cluster.directory / "listings.ndjson"
        create_index(url, "listings")
        write_bulk(url, "listings", {"listing-0": {"price": 1}, "listing-1": {"price": 2}})
        write_bulk(url, "listings", {"listing-0": None})
        backup_directory = create_backup(cluster)
        require_success("PUT", f"{url}/listings/_settings", {"allow_recreate": True})
        require_success("PUT", f"{url}/listings/_create/listing-0", {"price": 3})
        require_success("PUT", f"{url}/listings/_settings", {"allow_recreate": IS_CONTROL})
        refresh_region(url)
        expected_sources = read_sources(url, "listings")

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        run_export(url, backup_directory, "listings", export_file).check_returncode()
        run_reseed(url)
        result = run_load(url, "listings", export_file)
        actual_sources = read_sources(url, "listings")
        if actual_sources == expected_sources:
            return []
        return [f"expected {expected_sources}, got {actual_sources}; load had {describe_result(result)}"]


run_reproduction(reproduce)
