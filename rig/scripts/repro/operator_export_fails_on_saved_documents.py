"""OP-05: `export` fails on documents that the API has saved, so no write of that index can be rescued.

Cases: a title that a client has truncated inside an emoji (an unpaired surrogate escape), and 100 consecutive
documents of 600 kB, which exceed search.max_fetch_bytes at the fixed page size of `export`.
A third case is exported with other number literals, which changes the terms of a keyword field.
With --control the emoji is complete, the documents have 6 kB, and the numbers are in BigDecimal's notation.
"""

import json

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    describe_result,
    kill_nodes,
    refresh_region,
    require_success,
    run_export,
    run_parallel,
    write_bulk,
)

NUMBER_LITERALS = ["1000", "0.5"] if IS_CONTROL else ["1e3", "0.0000001", "-0.0"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url, region_url = cluster.get_url(), cluster.get_url("us-west")
        expected_ids = {"surrogate": set(), "large": set(), "numbers": {"listing-0"}}
        for index in expected_ids:
            create_index(home_url, index)
        backup_directory = create_backup(cluster)

        sources = {f"listing-{number}": {"title": "lamp"} for number in range(50)}
        write_bulk(home_url, "surrogate", sources)
        expected_ids["surrogate"].update(sources)
        # JavaScript produces this escape for JSON.stringify({title: "lamp \u{1F600}".slice(0, 6)}).
        body = '{"title": "lamp \\ud83d\\ude00"}' if IS_CONTROL else '{"title": "lamp \\ud83d"}'
        if send_request("PUT", f"{home_url}/surrogate/_doc/truncated", body).status == 201:
            expected_ids["surrogate"].add("truncated")

        for number in range(100):
            write_bulk(home_url, "large", {f"listing-{number}": {"photo": "x" * (6_000 if IS_CONTROL else 600_000)}})
            expected_ids["large"].add(f"listing-{number}")
        require_success("PUT", f"{home_url}/numbers/_doc/listing-0", '{"status": [' + ", ".join(NUMBER_LITERALS) + "]}")
        refresh_region(region_url)
        kill_nodes(cluster, LOG_NODES)

        def check_export(index: str) -> str | None:
            output_file = cluster.directory / f"{index}.ndjson"
            result = run_export(region_url, backup_directory, index, output_file)
            if result.returncode != 0:
                return f"[{index}] export rescues none of {len(expected_ids[index])} saved writes: {describe_result(result)}"
            rows = [json.loads(line, parse_float=str, parse_int=str) for line in output_file.read_text().splitlines()]
            sources_by_id = {row.get("_id"): row.get("_source") for row in rows}
            if missing_ids := expected_ids[index] - sources_by_id.keys():
                return f"[{index}] the export lacks {sorted(missing_ids)[:5]}"
            if index == "numbers" and sources_by_id["listing-0"]["status"] != NUMBER_LITERALS:
                return f"[{index}] the keyword values {NUMBER_LITERALS} are exported as {sources_by_id['listing-0']['status']}"
            return None

        return [violation for violation in run_parallel(check_export, expected_ids) if violation]


run_reproduction(reproduce)
