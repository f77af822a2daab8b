"""A key with the role `read` gets the fields that the mapping's `_source.excludes` omits. --control omits ignore_mapping."""

from harness import IS_CONTROL, Cluster, run_reproduction
from security_support import require_success, send_secure_request


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url = f"{cluster.get_url()}/listings"
        mappings = {"_source": {"excludes": ["seller_email"]}, "properties": {"seller_email": {"type": "keyword"}}}
        require_success(send_secure_request(cluster, "admin", "PUT", url, {"mappings": mappings}))
        source = {"title": "lamp", "seller_email": "seller@example.com"}
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/_doc/1?refresh=true", source))
        require_success(send_secure_request(cluster, "read", "POST", f"{url}/_search", {}))
        search = {} if IS_CONTROL else {"_source": {"ignore_mapping": True}}
        response = send_secure_request(cluster, "read", "POST", f"{url}/_search", search)
        return (
            ["the role read got the excluded field seller_email"]
            if source["seller_email"] in str(response.body)
            else []
        )


run_reproduction(reproduce)
