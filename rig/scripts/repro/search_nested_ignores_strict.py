"""SE-02, SE-03: a `nested` field accepts a scalar, and an unmapped field under `dynamic: strict`. OpenSearch answers 400.

--control maps the field as `object`.
"""

from clients_support import send_checked
from harness import IS_CONTROL, Cluster, run_reproduction, send_request

EXPECTED_STATUSES = [([{"shop": "a"}, None], 201), ("a", 400), ([1], 400), ({"shpo": "a"}, 400)]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/listings"
        offers = {"type": "object" if IS_CONTROL else "nested", "properties": {"shop": {"type": "keyword"}}}
        send_checked("PUT", url, {"mappings": {"dynamic": "strict", "properties": {"offers": offers}}})
        return [
            f"the value {value!r} got {status}, expected {expected_status}"
            for value, expected_status in EXPECTED_STATUSES
            if (status := send_request("POST", f"{url}/_doc", {"offers": value}).status) != expected_status
        ]


run_reproduction(reproduce)
