#!/usr/bin/env python3
"""CL-10, CL-11: remainders of 1012 and 1011. `load` exits with 0 for rows that docs/loading.md says it rejects.

By default: a fraction that an integer sub-field or `copy_to` target truncates. With --ids: several rows whose id is
`NaN`, `Null` or `#REF!` in CSV, or the string `NULL` in NDJSON, become one document. --control has valid values.
"""

import sys

from harness import IS_CONTROL, run_cli, run_reproduction, send_request
from writes_support import create_cluster, require_success

PROPERTIES = {
    "size": {"type": "keyword", "fields": {"number": {"type": "integer"}}},
    "price": {"type": "double", "copy_to": "amount"},
    "amount": {"type": "integer"},
}


def list_files() -> list[tuple[str, str]]:
    if IS_CONTROL:
        return [("csv", "id,size,price\n1,2,3\n2,2,3\n")]
    if "--ids" in sys.argv:
        files = [("csv", f"id,price\n{cell},1\n{cell},2\n") for cell in ("NaN", "Null", "#REF!")]
        return [*files, ("ndjson", '{"id":"NULL","price":1}\n{"id":"NULL","price":2}\n')]
    return [("csv", "id,size\n1,2.5\n2,42.5\n"), ("csv", "id,price\n1,3.5\n2,19.99\n")]


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        url = cluster.get_url()
        for number, (extension, text) in enumerate(list_files()):
            name = f"listings{number}"
            require_success(send_request("PUT", f"{url}/{name}", {"mappings": {"properties": PROPERTIES}}))
            path = cluster.directory / f"{name}.{extension}"
            path.write_text(text)
            if run_cli("load", "--url", url, "--index", name, path, check=False).returncode != 0:
                continue
            search = {"docvalue_fields": ["size.number", "amount"]}
            hits = require_success(send_request("POST", f"{url}/{name}/_search", search))["hits"]["hits"]
            if len(hits) != 2 or any("." in line for line in text.splitlines()):
                violations.append(f"exit code 0 for {text!r}, indexed as {[hit['fields'] for hit in hits]}")
    return violations


run_reproduction(reproduce)
