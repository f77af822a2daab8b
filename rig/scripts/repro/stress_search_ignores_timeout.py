"""Searches within the documented limits run far past `timeout: 1s`, in loops without a deadline check.

Promises SE-07, RD-10 and LM-10. Expected: any HTTP status within 10 s, and every process keeps running.

Case highlight_fields: a fuzzy `match` of 20 words, highlighted in all 300 text fields with `require_field_match: false`.
The automata are built again for each field, and all are kept. With --control, the query is not fuzzy.
Case distance_sort: 16 `_geo_distance` columns of 64 origins, over 40 documents with 20,000 points. With --control, one column
has one origin.

Name cases on the command line to run only those. `--heap 4g` changes the heap from the default of 1g.
"""

import random
import string

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, describe_response, load_documents, run_cases, send_timed_request

MAX_RESPONSE_SECONDS = 10


def check_search(cluster: StressCluster, index: str, search: dict) -> str:
    url = f"{cluster.get_url()}/{index}/_search?filter_path=took"
    response, seconds = send_timed_request("POST", url, {"timeout": "1s", "_source": False, **search}, timeout=20)
    print(f"  {seconds} s, {describe_response(response)}")
    return cluster.describe_exits() or (
        f"{describe_response(response)} after {seconds} s" if seconds > MAX_RESPONSE_SECONDS else ""
    )


def check_highlight_fields(cluster: StressCluster) -> str:
    field_names = [f"f{index}" for index in range(300)]
    create_index(cluster.get_url(), "attributes", dict.fromkeys(field_names, {"type": "text"}), {"number_of_shards": 1})
    load_documents(cluster.get_url(), "attributes", [dict.fromkeys(field_names, "wool coat")])
    generator = random.Random(1)
    text = "coat " + " ".join("".join(generator.choices(string.ascii_lowercase, k=10)) for _ in range(19))
    query = {"match": {"f0": {"query": text, "fuzziness": 0 if IS_CONTROL else "AUTO"}}}
    return check_search(
        cluster, "attributes", {"query": query, "highlight": {"require_field_match": False, "fields": {"*": {}}}}
    )


def check_distance_sort(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "routes", {"points": {"type": "geo_point"}}, {"number_of_shards": 1})
    load_documents(
        cluster.get_url(), "routes", [{"points": [[index % 170, index % 83] for index in range(20_000)]}] * 40
    )
    column_count, origin_count = (1, 1) if IS_CONTROL else (16, 64)
    sort = [
        {"_geo_distance": {"points": [[longitude, latitude] for longitude in range(origin_count)], "mode": "median"}}
        for latitude in range(column_count)
    ]
    return check_search(cluster, "routes", {"sort": sort})


run_reproduction(lambda: run_cases({"highlight_fields": check_highlight_fields, "distance_sort": check_distance_sort}))
