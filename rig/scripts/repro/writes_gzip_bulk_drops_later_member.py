#!/usr/bin/env python3
"""WR-13: a gzipped bulk whose later member has a truncated or corrupt header gets 200 and `errors: false`.

The body has two members of two documents each. Expected: 400, as for damage elsewhere in the body. Got: the first two
documents are saved, and the others are dropped without an error. This is bug 1015 in the gateway. --control is intact.
"""

import gzip

from harness import IS_CONTROL, run_reproduction, send_request
from writes_support import create_cluster, require_success


def create_member(*document_ids: int) -> bytes:
    return gzip.compress("".join(f'{{"index":{{"_id":"{number}"}}}}\n{{}}\n' for number in document_ids).encode())


def reproduce() -> list[str]:
    first, second = create_member(1, 2), create_member(3, 4)
    bodies = {"intact": first + second}
    if not IS_CONTROL:
        bodies = {"truncated": first + second[:5], "corrupt": first + b"\x1e" + second[1:]}
    violations = []
    with create_cluster() as cluster:
        url = f"{cluster.get_url()}/listings"
        require_success(send_request("PUT", url, {}))
        for name, body in bodies.items():
            response = send_request("POST", f"{url}/_bulk", body, headers={"Content-Encoding": "gzip"})
            if response.status != 400 and len(require_success(response)["items"]) != 4:
                item_count = len(response.body["items"])
                violations.append(f"{name}: 200, errors {response.body['errors']}, and {item_count} of 4 items")
    return violations


run_reproduction(reproduce)
