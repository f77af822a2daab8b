"""CL-10, CL-11, CL-12: load exits with 0, but changes JSON strings and time slots, or takes the wrong ids.

--control loads a file of each kind that lacks the trigger.
"""

import json
from typing import Any, Callable

from clients_support import fetch_sources, run_load
from harness import IS_CONTROL, Cluster, run_reproduction

SAMPLED_ROW_COUNT = 10_000


def format_lines(rows: list[dict]) -> str:
    return "".join(json.dumps(row) + "\n" for row in rows)


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:

        def check_file(index_name: str, text: str, selector: Callable[[dict], Any], expected: Any) -> None:
            """A load that exits with another code than 0 has reported the problem, which is no violation."""
            path = cluster.directory / index_name
            path.write_text(text)
            if run_load(cluster.get_url(), index_name, path).returncode == 0:
                actual = selector(fetch_sources(cluster.get_url(), index_name))
                if actual != expected:
                    violations.append(f"{index_name}: expected {expected}, saved {actual}")

        codes = ["1203", "012"] if IS_CONTROL else ["12E3", "000E12"]
        rows = [{"id": f"a{number}", "sku": str(1000 + number)} for number in range(100)]
        text = format_lines(rows + [{"id": code, "sku": code} for code in codes])
        check_file("json-strings", text, lambda sources: [sources[code]["sku"] for code in codes], codes)

        text = f"{'seller' if IS_CONTROL else 'ID'},id,title\n7,a,coat\n7,b,hat\n"
        check_file("id-column", text, sorted, ["a", "b"])

        rows = [{"title": "coat"}] * (0 if IS_CONTROL else SAMPLED_ROW_COUNT) + [{"_id": "known", "title": "hat"}]
        check_file("late-id", format_lines(rows), lambda sources: "known" in sources, True)

        slot = "31.01.2024 14:00 - 16:00" if IS_CONTROL else "31.01.2024 14:00 -16:00"
        check_file("time-slot", f"id,pickup\n1,{slot}\n", lambda sources: sources["1"]["pickup"], slot)
    return violations


run_reproduction(reproduce)
