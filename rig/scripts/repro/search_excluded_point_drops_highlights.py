"""SE-08: if the mapping excludes the coordinates of a geo_point, its document has no highlight on any field.

--control excludes the whole field.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import create_cluster, require_success

CASES = [
    (["location.*"], {"lat": 1, "lon": 2}),
    (["location.lat", "location.lon"], {"lat": 1, "lon": 2}),
    (["*.type"], {"type": "Point", "coordinates": [1, 2]}),
]
PROPERTIES = {"title": {"type": "text"}, "location": {"type": "geo_point"}}
SEARCH = {"query": {"match": {"title": "coat"}}, "highlight": {"fields": {"title": {}}}}


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        for number, (excludes, location) in enumerate(CASES):
            url = f"{cluster.get_url()}/listings-{number}"
            mappings = {"_source": {"excludes": ["location"] if IS_CONTROL else excludes}, "properties": PROPERTIES}
            require_success(send_request("PUT", url, {"mappings": mappings}))
            source = {"title": "wool coat", "location": location}
            require_success(send_request("PUT", f"{url}/_doc/1?refresh=true", source))
            hit = require_success(send_request("POST", f"{url}/_search", SEARCH))["hits"]["hits"][0]
            if hit.get("highlight") != {"title": ["wool <em>coat</em>"]}:
                violations.append(f"excludes {excludes}: expected a highlight of title, got {hit.get('highlight')}")
    return violations


run_reproduction(reproduce)
