"""CL-10, CL-12: `tidemark load` saves other values than the file has, and exits with 0.

A case passes if `load` exits with another code than 0, or saves the expected values. --control uses similar values
that the proposed types can hold.
"""

import json
from typing import Callable, NamedTuple

from clients_support import count_documents, fetch_sources, run_load
from harness import IS_CONTROL, Cluster, run_reproduction


class Case(NamedTuple):
    index_name: str
    text: str
    find_problem: Callable[[str, str], str | None]  # takes the URL and the index name


def create_value_check(document_id: str, field: str, *accepted_values: str) -> Callable[[str, str], str | None]:
    def check_value(url: str, index_name: str) -> str | None:
        value = fetch_sources(url, index_name, {"ids": {"values": [document_id]}})[document_id][field]
        return None if str(value) in accepted_values else f"the cell {accepted_values[0]!r} was saved as {value!r}"

    return check_value


def check_large_integer(url: str, index_name: str) -> str | None:
    value = fetch_sources(url, index_name)["1"]["image_hash"]
    match_count = count_documents(url, index_name, {"term": {"image_hash": str(value)}})
    return None if match_count == 1 else f"the field rounds {value}: a term query for it matches {match_count} rows"


def list_cases() -> list[Case]:
    postal_code = "21067" if IS_CONTROL else "01067"
    postal_rows = "".join(f"{number},{10_000 + number}\n" for number in range(10_000))
    slot = "31.01.2024 14:00" + ("" if IS_CONTROL else "-16:00")
    order = "2024-01-15" + ("" if IS_CONTROL else "-0002")
    image_hash = 2**62 if IS_CONTROL else 2**63
    return [
        Case(
            "late-leading-zero",
            f"id,zip\n{postal_rows}10000,{postal_code}\n",
            create_value_check("10000", "zip", postal_code),
        ),
        Case("pickup-slot", f"id,pickup\n1,{slot}\n", create_value_check("1", "pickup", slot, "2024-01-31T14:00:00Z")),
        Case("order-number", f"id,order\n1,{order}\n", create_value_check("1", "order", order)),
        Case(
            "unsigned-64-bit",
            "".join(json.dumps({"id": number, "image_hash": image_hash + number}) + "\n" for number in (1, 2, 3)),
            check_large_integer,
        ),
    ]


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        for case in list_cases():
            path = cluster.directory / f"{case.index_name}.txt"
            path.write_bytes(case.text.encode())
            result = run_load(url, case.index_name, path)
            print(
                f"{case.index_name}: exit code {result.returncode}: {(result.stdout + result.stderr).splitlines()[-1]}"
            )
            if result.returncode != 0 and IS_CONTROL:
                raise RuntimeError(f"the control file of {case.index_name} was refused")
            if result.returncode == 0 and (problem := case.find_problem(url, case.index_name)):
                violations.append(f"{case.index_name}: exit code 0, but {problem}")
    return violations


run_reproduction(reproduce)
