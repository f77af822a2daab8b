"""A gap of bug 230: a region that has not switched deletes documents by values that only the newer generation indexes.

The field is mapped in both generations. With --control, the _delete_by_query goes to the region that has switched.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import create_index, refresh_region, require_success, write_bulk

KEYWORD = {"type": "keyword"}
# By index name: the mapping of the object before the rebuild, the mapping of its field afterwards, and the field's value.
CASES = {
    "enabled": ({"enabled": False, "properties": {"renewed": KEYWORD}}, KEYWORD, "yes"),
    "ignore_above": ({"properties": {"renewed": {**KEYWORD, "ignore_above": 2}}}, KEYWORD, "yes"),
    "null_value": ({"properties": {"renewed": KEYWORD}}, {**KEYWORD, "null_value": "yes"}, None),
}
QUERY = {"query": {"bool": {"must_not": {"term": {"offer.renewed": "yes"}}}}}


def get_generation(url: str, index: str) -> int:
    return require_success("GET", f"{url}/{index}/_count").body["_replication"]["generation"]


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 2) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-east" if IS_CONTROL else "us-west")
        for index, (old_object, new_field, value) in CASES.items():
            create_index(url, index, {"number_of_shards": 1}, {"dynamic": False, "properties": {"offer": old_object}})
            mappings = {"dynamic": False, "properties": {"offer": {"properties": {"renewed": new_field}}}}
            require_success("POST", f"{url}/{index}/_rebuild", {"mappings": mappings, "cutover": "manual"})
            require_success("POST", f"{url}/{index}/_rebuild/_cutover?region=us-east")
            if not wait_until(lambda: get_generation(url, index) == 2, 60):
                raise RuntimeError(f"us-east did not switch index [{index}] within 60 s")
            write_bulk(url, index, {"1": {"offer": {"renewed": value}}})
            refresh_region(region_url)
            if send_request("POST", f"{region_url}/{index}/_delete_by_query", QUERY).body.get("deleted"):
                violations.append(f"{index}: the renewed listing was deleted, expected status 412")
    return violations


run_reproduction(reproduce)
