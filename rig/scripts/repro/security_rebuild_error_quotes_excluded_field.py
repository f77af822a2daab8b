"""SE-04: GET _rebuild shows a read key the value of a field that every generation excludes from _source.

The rebuild maps the excluded field as a number, and fails on a stored value, which its error quotes. --control maps it as a keyword.
"""

from typing import Any

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from security_support import require_success, send_secure_request

SOURCE_FILTER = {"excludes": ["seller_phone"]}
PHONE_NUMBER = "+49 170 5550123"


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url = f"{cluster.get_url()}/listings"

        def send_with_role(role: str, method: str, path: str, body: Any = None) -> Any:
            return require_success(send_secure_request(cluster, role, method, url + path, body)).body

        send_with_role("admin", "PUT", "", {"mappings": {"_source": SOURCE_FILTER}})
        send_with_role("write", "PUT", "/_doc/1?refresh=true", {"title": "wool coat", "seller_phone": PHONE_NUMBER})
        field = {"type": "keyword" if IS_CONTROL else "long", "doc_values": False}
        mappings = {"_source": SOURCE_FILTER, "properties": {"seller_phone": field}}
        rebuild = {"mappings": mappings, "confirm_field_changes": ["_source"]}
        send_secure_request(cluster, "admin", "POST", f"{url}/_rebuild", rebuild)
        if not wait_until(lambda: send_with_role("admin", "GET", "/_rebuild")["state"] in ("failed", "active"), 60):
            raise RuntimeError("the rebuild is neither failed nor active after 60 s")
        status = send_with_role("read", "GET", "/_rebuild")
        print(status)
        return [f"a read key got the excluded value {PHONE_NUMBER}"] if PHONE_NUMBER in str(status) else []


run_reproduction(reproduce)
