"""SE-07: the field patterns of a search expand to millions of clauses, beyond its timeout and the gateway's heap.

Six searches run at once on 990 fields. Cases: exists, multi_match. With --control each pattern selects one field.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, describe_response, load_documents, run_cases, send_timed_request

PATTERN = "f989*" if IS_CONTROL else "f*"
SEARCH_COUNT = 6
MAX_SEARCH_SECONDS = 4
MAX_CPU_SECONDS = 15


def send_searches(cluster: StressCluster, index: str, clauses: list[dict]) -> str:
    url = cluster.get_url()
    create_index(url, index, {f"f{number}": {"type": "text"} for number in range(990)}, {"number_of_shards": 1})
    load_documents(url, index, [{"f989": "coat"}])
    groups = [{"bool": {"should": clauses[start : start + 1000]}} for start in range(0, len(clauses), 1000)]
    body = {"timeout": "1s", "query": {"bool": {"should": groups}}}
    start_cpu_seconds = sum(map(cluster.get_cpu_seconds, cluster.list_nodes()))
    with ThreadPoolExecutor(SEARCH_COUNT) as executor:
        results = list(
            executor.map(lambda _: send_timed_request("POST", f"{url}/{index}/_search", body), range(SEARCH_COUNT))
        )
    print([(describe_response(response, 60), seconds) for response, seconds in results], cluster.measure_busy_cores())
    cpu_seconds = sum(map(cluster.get_cpu_seconds, cluster.list_nodes())) - start_cpu_seconds
    longest_seconds = max(seconds for _, seconds in results)
    summary = f"searches with a timeout of 1 s took up to {longest_seconds} s, and {cpu_seconds:.1f} s of CPU time"
    print(summary)
    exceeds_limits = longest_seconds > MAX_SEARCH_SECONDS or cpu_seconds > MAX_CPU_SECONDS
    return cluster.describe_exits() or (summary if exceeds_limits else "")


def search_exists(cluster: StressCluster) -> str:
    return send_searches(cluster, "a", [{"exists": {"field": PATTERN, "boost": number}} for number in range(4000)])


def search_multi_match(cluster: StressCluster) -> str:
    return send_searches(cluster, "b", [{"multi_match": {"query": "", "fields": [PATTERN]}}] * 2000)


run_reproduction(lambda: run_cases({"exists": search_exists, "multi_match": search_multi_match}))
