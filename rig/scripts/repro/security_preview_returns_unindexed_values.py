"""SE-04: a read key gets an excluded field that the active generation no longer indexes, by naming the retained generation.

Both generations exclude the field from _source. A rebuild drops its mapping, and only then is it written.
--control omits the parameter generation.
"""

from typing import Any

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from security_support import require_success, send_secure_request

SOURCE_FILTER = {"excludes": ["seller_email"]}
EMAIL = "seller@example.com"
SEARCHES = [
    {"docvalue_fields": ["seller_email"]},
    {"sort": ["seller_email"]},
    {"aggs": {"emails": {"terms": {"field": "seller_email"}}}},
]


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url = f"{cluster.get_url()}/listings"

        def send_as_admin(method: str, path: str, body: Any = None) -> Any:
            return require_success(send_secure_request(cluster, "admin", method, url + path, body)).body

        properties = {"seller_email": {"type": "keyword"}}
        send_as_admin("PUT", "", {"mappings": {"_source": SOURCE_FILTER, "properties": properties}})
        options = {"confirm_field_changes": ["seller_email"], "keep_previous": "1h"}
        rebuild = {"mappings": {"_source": SOURCE_FILTER}, **options}
        send_secure_request(cluster, "admin", "POST", f"{url}/_rebuild", rebuild)
        if not wait_until(lambda: send_as_admin("GET", "/_search")["_replication"]["generation"] == 2, 60):
            raise RuntimeError("no cutover to generation 2 within 60 s")
        send_as_admin("PUT", "/_doc/1?refresh=true", {"title": "wool coat", "seller_email": EMAIL})
        search_url = f"{url}/_search{'' if IS_CONTROL else '?generation=1'}"
        return [
            f"a read key got the excluded {EMAIL} with {search}"
            for search in SEARCHES
            if EMAIL in str(send_secure_request(cluster, "read", "POST", search_url, search).body)
        ]


run_reproduction(reproduce)
