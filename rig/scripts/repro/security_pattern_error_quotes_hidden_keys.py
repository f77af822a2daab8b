"""SE-04: the 400 for a field pattern that matches an unmapped field gives a read key the keys of an excluded object.

The object `offers` is in _source.excludes, and maps buyers' phone numbers to prices. --control maps it with dynamic: false.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from security_support import require_success, send_secure_request

PHONE_NUMBERS = ("15550100", "447700900123")


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url, violations = f"{cluster.get_url()}/listings", []
        offers = {"type": "object", **({"dynamic": False} if IS_CONTROL else {})}
        mappings = {"_source": {"excludes": ["offers"]}, "properties": {"title": {"type": "text"}, "offers": offers}}
        require_success(send_secure_request(cluster, "admin", "PUT", url, {"mappings": mappings}))
        source = {"title": "wool coat", "offers": dict.fromkeys(PHONE_NUMBERS, 40)}
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/_doc/1?refresh=true", source))
        for field in ("offers", "offers.*", "offers.4*"):
            search = {"query": {"exists": {"field": field}}}
            response = send_secure_request(cluster, "read", "POST", f"{url}/_search", search)
            if any(number in str(response.body) for number in PHONE_NUMBERS):
                violations.append(f"exists on {field} gave a read key: {response.body['error']['reason']}")
        return violations


run_reproduction(reproduce)
