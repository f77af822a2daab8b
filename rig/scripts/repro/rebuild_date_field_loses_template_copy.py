"""RB-08: a new date field ends the `copy_to` of a template for strings, unconfirmed, for a value such as "2024".

Date detection takes a year for a string, whereas the field accepts it. --control gives the field that `copy_to`.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import require_status

TEMPLATE = {"strings": {"match_mapping_type": "string", "mapping": {"copy_to": "all_text"}}}
MAPPINGS = {"dynamic_templates": [TEMPLATE], "properties": {"all_text": {"type": "text"}}}


def count_matches(url: str) -> int:
    query = {"query": {"match": {"all_text": "2024"}}}
    return require_status(send_request("POST", f"{url}/_count", query), 200)["count"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = f"{cluster.get_url()}/listings"
        require_status(send_request("PUT", url, {"mappings": MAPPINGS}), 200)
        require_status(send_request("PUT", f"{url}/_doc/1?refresh=true", {"built": "2024"}), 201)
        if count_matches(url) != 1:
            raise RuntimeError("the template did not copy the value")
        field = {"type": "date", **({"copy_to": "all_text"} if IS_CONTROL else {})}
        require_status(send_request("PUT", f"{url}/_mapping", {"properties": {"built": field}}), 200, 400)
        return [] if count_matches(url) == 1 else ["after PUT _mapping, all_text no longer matches 2024"]


run_reproduction(reproduce)
