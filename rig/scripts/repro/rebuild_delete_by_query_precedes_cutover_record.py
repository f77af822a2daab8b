"""A gap of bug 230: _delete_by_query takes an acknowledged field for absent until its region receives the first cutover.

  added: PUT _mapping in us-east returns acknowledged: true, and the delete goes to us-west.
  restored: the rollback of a rebuild that dropped the field returns 202, and the delete goes to the same gateway.
Every listing has the field. With --control, the delete is sent 3 s later.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import create_index, refresh_region, require_success, write_bulk
from rebuild_support import wait_for_rebuild_state

NARROW_MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}}}
WIDE_MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}, "renewed": {"type": "keyword"}}}
LISTINGS = {str(number): {"renewed": "yes"} for number in range(100)}
QUERY = {"query": {"bool": {"must_not": {"term": {"renewed": "yes"}}}}}


def check_deletion(url: str, index: str) -> list[str]:
    time.sleep(3 if IS_CONTROL else 0)
    deleted_count = send_request("POST", f"{url}/{index}/_delete_by_query", QUERY).body.get("deleted")
    return [f"{index}: {deleted_count} renewed listings were deleted, expected 0"] if deleted_count else []


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "250ms") as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        for index, mappings in ("added", NARROW_MAPPINGS), ("restored", WIDE_MAPPINGS):
            create_index(url, index, {"number_of_shards": 1}, mappings)
            write_bulk(url, index, LISTINGS)
        refresh_region(region_url)
        if not require_success("PUT", f"{url}/added/_mapping", WIDE_MAPPINGS).body["acknowledged"]:
            raise RuntimeError("PUT _mapping returned acknowledged: false")
        violations = check_deletion(region_url, "added")
        options = {"keep_previous": "1h", "confirm_field_changes": ["renewed"]}
        require_success("POST", f"{url}/restored/_rebuild", {"mappings": NARROW_MAPPINGS, **options})
        wait_for_rebuild_state(url, "restored", "active")
        require_success("POST", f"{url}/restored/_rebuild/_rollback")
        return violations + check_deletion(url, "restored")


run_reproduction(reproduce)
