"""SE-04: a read key gets an excluded field, also of new documents, by naming the retained generation.

A rebuild adds _source.excludes, and only then is the field written. --control omits the parameter generation.
"""

from typing import Any

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from security_support import require_success, send_secure_request

PROPERTIES = {"title": {"type": "text"}}
EMAIL = "seller@example.com"


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url = f"{cluster.get_url()}/listings"

        def send_as_admin(method: str, path: str, body: Any = None) -> Any:
            return require_success(send_secure_request(cluster, "admin", method, url + path, body)).body

        send_as_admin("PUT", "", {"mappings": {"properties": PROPERTIES}})
        mappings = {"_source": {"excludes": ["seller_email"]}, "properties": PROPERTIES}
        send_secure_request(cluster, "admin", "POST", f"{url}/_rebuild", {"mappings": mappings, "keep_previous": "1h"})
        if not wait_until(lambda: send_as_admin("GET", "/_search")["_replication"]["generation"] == 2, 60):
            raise RuntimeError("no cutover to generation 2 within 60 s")
        send_as_admin("PUT", "/_doc/1?refresh=true", {"title": "wool coat", "seller_email": EMAIL})
        response = send_secure_request(cluster, "read", "GET", f"{url}/_search{'' if IS_CONTROL else '?generation=1'}")
        print(response.status, response.body)
        return [f"a read key got the excluded {EMAIL}"] if EMAIL in str(response.body) else []


run_reproduction(reproduce)
