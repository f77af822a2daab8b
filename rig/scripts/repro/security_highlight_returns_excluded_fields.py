#!/usr/bin/env python3
"""SE-04: a `read` key gets the whole text of fields in the mapping's `_source.excludes` through `highlight`.

The searches highlight in hits, in `top_hits` and in `inner_hits`. --control highlights only the included field.
"""

import json

from harness import IS_CONTROL, Cluster, run_reproduction
from security_support import require_success, send_secure_request

EXCLUDED_VALUES = {"note": "lowest price 40", "email": "ann@example.org", "iban": "DE89 3704", "phone": "555 0199"}
PROPERTIES = {
    "title": {"type": "text"},
    "seller": {"type": "keyword"},
    "note": {"type": "text"},
    "email": {"type": "keyword", "index": False, "doc_values": False},
    "iban": {"type": "text", "index": False},
    "phone": {"type": "text", "copy_to": "all_text"},
    "all_text": {"type": "text"},
}


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--secure") as cluster:
        url = f"{cluster.get_url()}/listings"
        mappings = {"_source": {"excludes": list(EXCLUDED_VALUES)}, "properties": PROPERTIES}
        require_success(send_secure_request(cluster, "admin", "PUT", url, {"mappings": mappings}))
        source = {"title": "wool coat", "seller": "ann", **EXCLUDED_VALUES}
        require_success(send_secure_request(cluster, "admin", "PUT", f"{url}/_doc/1?refresh=true", source))
        fields = ["title"] if IS_CONTROL else ["note", "email", "iban", "all_text"]
        options = {"highlight": {"no_match_size": 1000, "fields": {field: {} for field in fields}}}
        searches = {
            "hits": options,
            "top_hits": {"size": 0, "aggs": {"best": {"top_hits": options}}},
            "inner_hits": {"collapse": {"field": "seller", "inner_hits": {"name": "best", **options}}},
        }
        violations = []
        for name, body in searches.items():
            response = require_success(send_secure_request(cluster, "read", "POST", f"{url}/_search", body))
            leaked_fields = [field for field, value in EXCLUDED_VALUES.items() if value in json.dumps(response.body)]
            if leaked_fields:
                violations.append(f"the highlights of {name} contain the whole values of the excluded {leaked_fields}")
        return violations


run_reproduction(reproduce)
