"""SE-07, LM-01: one oversized value blocks a thread, or breaks an endpoint for every index. Arguments select cases.

field_name: a name of 19 MB is split at its dots, whatever the timeout. setting: the leader's event loop parses a value of
5 MB. meta: a `_meta` that is nested 498 deep is stored, and cannot be rendered. --control uses ordinary values.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import StressCluster, create_index, describe_response, run_cases, send_timed_request

MAX_SECONDS = 1.5


def search_long_name(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "listings", {})
    search_url = f"{cluster.get_url()}/listings/_search"
    send_request("POST", search_url, {})
    body = {"timeout": "100ms", "docvalue_fields": ["a." * (1 if IS_CONTROL else 9_500_000) + "b"]}
    response, seconds = send_timed_request("POST", search_url, body)
    print(f"{seconds} s: {describe_response(response)}")
    return cluster.describe_exits() or (
        f"a search with a timeout of 100 ms took {seconds} s" if seconds > MAX_SECONDS else ""
    )


def set_long_value(cluster: StressCluster) -> str:
    body = {"persistent": {"index.replicas_by_region": ",".join(["us-east:1"] * (1 if IS_CONTROL else 500_000))}}
    response, seconds = send_timed_request("PUT", f"{cluster.get_url()}/_cluster/settings", body)
    print(f"{seconds} s: {describe_response(response)}")
    return f"the setting took {seconds} s" if seconds > MAX_SECONDS else ""


def store_deep_metadata(cluster: StressCluster) -> str:
    depth = 10 if IS_CONTROL else 498
    body = '{"mappings":{"_meta":' + '{"a":' * depth + "1" + "}" * depth + "}}"
    print(describe_response(send_request("PUT", f"{cluster.get_url()}/deep", body)))
    response = send_request("GET", f"{cluster.get_url()}/_mapping")
    return "" if response.status == 200 else f"GET /_mapping got {describe_response(response)}"


CASES = {"field_name": search_long_name, "setting": set_long_value, "meta": store_deep_metadata}
run_reproduction(lambda: run_cases(CASES))
