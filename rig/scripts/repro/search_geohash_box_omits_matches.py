#!/usr/bin/env python3
"""SE-01: `geo_bounding_box` takes the south-west corner of every geohash cell, so it omits the north and east cells.

OpenSearch 3.5 takes the named corner of the cell. Under `must_not`, `_delete_by_query` deletes documents in the box.
--control gives the same box in degrees.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster, require_success

# From the north-west corner of the cell u1 to the south-east corner of the cell u2.
BOX_IN_DEGREES = {"top": 56.25, "left": 0, "bottom": 45, "right": 22.5}
GEOHASH_BOXES = [{"top_left": "u1", "bottom_right": "u2"}, {"top_right": "u3", "bottom_left": "u0"}]
LOCATIONS = {"paris": "48.86,2.35", "amsterdam": "52.37,4.9", "vienna": "48.21,16.37", "berlin": "52.52,13.4"}


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", {"location": {"type": "geo_point"}})
        index.write_documents((city, {"location": location}) for city, location in LOCATIONS.items())
        queries = [
            {"geo_bounding_box": {"location": box}} for box in ([BOX_IN_DEGREES] if IS_CONTROL else GEOHASH_BOXES)
        ]
        violations = []
        for query in queries:
            if (count := index.count_documents(query)) != len(LOCATIONS):
                violations.append(f"{query} matches {count} documents, expected {len(LOCATIONS)}")
        body = {"query": {"bool": {"must_not": queries[0]}}}
        if deleted_count := require_success(send_request("POST", f"{index.url}/_delete_by_query", body))["deleted"]:
            violations.append(f"_delete_by_query of the documents outside the box deleted {deleted_count} inside it")
        return violations


run_reproduction(reproduce)
