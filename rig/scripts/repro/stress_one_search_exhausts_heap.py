"""One search within the documented limits ends processes with OutOfMemoryError, on paths that count no memory.

Promises LM-04, LM-08, LM-10 and SE-07. Expected: any HTTP status, and every process keeps running.

Case sort_values: 10,000 hits are sorted by a keyword that they lack, with a `missing` value of 1 MB. Each hit's sort
key copies the value. With --control, the value has 30 bytes.
Case docvalue_fields: one document has 20,000 dates, which are requested in a `format` with a literal of 100 kB. With
--control, the literal has 10 bytes.
Case regex_count: 1,024 `terms` aggregations have an `include` and an `exclude` of 211 characters. With --control, one has.

Name cases on the command line to run only those. `--heap 4g` changes the heap from the default of 1g.
"""

from harness import IS_CONTROL, run_reproduction, wait_until
from stress_support import (
    StressCluster,
    create_index,
    describe_response,
    encode_json,
    load_documents,
    run_cases,
    send_timed_request,
)


def check_search(cluster: StressCluster, index: str, search: dict) -> str:
    body = encode_json({"timeout": "5s", **search})
    response, seconds = send_timed_request(
        "POST", f"{cluster.get_url()}/{index}/_search?filter_path=took", body, timeout=90
    )
    print(f"  search of {len(body)} characters: {seconds} s, {describe_response(response)}")
    if exits := wait_until(cluster.describe_exits, timeout=1 if 0 < response.status < 500 else 15):
        wait_until(lambda: cluster.list_exited_nodes() == cluster.list_nodes(), timeout=3)
        return cluster.describe_exits() or exits
    return f"no response after {seconds} s, with timeout=5s" if response.status == 0 else ""


def check_sort_values(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "sorted", {"coupon": {"type": "keyword"}}, {"number_of_shards": 1})
    load_documents(cluster.get_url(), "sorted", ({"price": index} for index in range(10_000)))
    missing_value = "z" * (30 if IS_CONTROL else 1_000_000)
    return check_search(cluster, "sorted", {"size": 10_000, "sort": [{"coupon": {"missing": missing_value}}]})


def check_docvalue_fields(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "dates", {"viewed": {"type": "date"}}, {"number_of_shards": 1})
    load_documents(cluster.get_url(), "dates", [{"viewed": list(range(20_000))}])
    date_format = "yyyy'" + "x" * (10 if IS_CONTROL else 100_000) + "'"
    return check_search(cluster, "dates", {"docvalue_fields": [{"field": "viewed", "format": date_format}] * 3})


def check_regex_count(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "brands", {"brand": {"type": "keyword"}}, {"number_of_shards": 1})
    regex = ".*a.{11}|[" + "".join(chr(0x100 + 2 * index) for index in range(200)) + "]"
    aggregation = {"terms": {"field": "brand", "include": regex, "exclude": regex}}
    return check_search(
        cluster, "brands", {"aggs": {f"a{index}": aggregation for index in range(1 if IS_CONTROL else 1024)}}
    )


run_reproduction(
    lambda: run_cases(
        {
            "sort_values": check_sort_values,
            "docvalue_fields": check_docvalue_fields,
            "regex_count": check_regex_count,
        }
    )
)
