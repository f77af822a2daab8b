"""A gap of bug 256: a region that has not switched deletes documents by values that only the newer generation's type indexes.

The served type skips the value by ignore_malformed or ignore_above. With --control, the _delete_by_query goes to the
region that has switched.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import create_index, refresh_region, require_success, write_bulk

# By index name: the field's mapping before and after the rebuild, and its value.
CASES = {
    "long": ({"type": "integer", "ignore_malformed": True}, {"type": "long"}, 3_000_000_000),
    "keyword": ({"type": "long", "ignore_malformed": True}, {"type": "keyword"}, "A-17"),
    "text": ({"type": "keyword", "ignore_above": 8}, {"type": "text"}, "reserved for a buyer"),
}
QUERY = {"query": {"bool": {"must_not": {"exists": {"field": "order"}}}}}


def get_generation(url: str, index: str) -> int:
    return require_success("GET", f"{url}/{index}/_count").body["_replication"]["generation"]


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-east" if IS_CONTROL else "us-west")
        for index, (old_field, new_field, value) in CASES.items():
            create_index(url, index, {"number_of_shards": 1}, {"properties": {"order": old_field}})
            options = {"cutover": "manual", "confirm_field_changes": ["order"]}
            mappings = {"properties": {"order": new_field}}
            require_success("POST", f"{url}/{index}/_rebuild", {"mappings": mappings, **options})
            require_success("POST", f"{url}/{index}/_rebuild/_cutover?region=us-east")
            if not wait_until(lambda: get_generation(url, index) == 2, 60):
                raise RuntimeError(f"us-east did not switch index [{index}] within 60 s")
            write_bulk(url, index, {"1": {"order": value}})
            refresh_region(region_url)
            if send_request("POST", f"{region_url}/{index}/_delete_by_query", QUERY).body.get("deleted"):
                violations.append(f"{index}: the listing with order [{value}] was deleted, expected status 412")
    return violations


run_reproduction(reproduce)
