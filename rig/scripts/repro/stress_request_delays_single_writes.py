"""WR-18: another client's expensive request delays single writes through the same gateway. Arguments select cases.

document: a write shares its request to home with a document whose analysis takes seconds.
update: it shares that request with a small update of such a document.
aggregations: a transport thread decodes the results of 1,000 sub-aggregations in 1,900 buckets.
--control sends the document or the update through another gateway, and asks for one sub-aggregation.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import IS_CONTROL, run_reproduction
from stress_support import StressCluster, create_index, load_documents, run_cases, send_timed_request

WRITER_COUNT = 8
REQUEST_COUNT = 12
MAX_WRITE_SECONDS = 0.7


def measure_writes(cluster: StressCluster, other_index: str, url: str, body: Any) -> str:
    create_index(cluster.get_url(), other_index, {})
    load_documents(cluster.get_url(), other_index, [{}] * 1000)
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        requests = executor.submit(lambda: [send_timed_request("POST", url, body) for _ in range(REQUEST_COUNT)])

        def run_writer(writer_index: int) -> list[float]:
            durations = []
            while not requests.done():
                durations.append(
                    send_timed_request("PUT", f"{cluster.get_url()}/{other_index}/_doc/{writer_index}", {})[1]
                )
            return durations

        durations = sorted(sum(executor.map(run_writer, range(WRITER_COUNT)), []))
    slow_count = sum(duration > MAX_WRITE_SECONDS for duration in durations)
    print([(response.status, seconds) for response, seconds in requests.result()], durations[-5:])
    summary = f"{slow_count} of {len(durations)} writes took over {MAX_WRITE_SECONDS} s"
    return cluster.describe_exits() or (summary if slow_count else "")


def write_expensive_documents(cluster: StressCluster) -> str:
    properties = {"sizes": {"type": "date", "ignore_malformed": True}}
    create_index(cluster.get_url(), "listings", properties)
    url = f"{cluster.get_url(gateway_index=int(IS_CONTROL))}/listings/_doc/1"
    return measure_writes(cluster, "other", url, {"sizes": ["x"] * 190_000})


def update_expensive_document(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "pages", {"sizes": {"type": "date", "ignore_malformed": True}})
    load_documents(cluster.get_url(), "pages", [{"sizes": ["x"] * 42_000}])
    url = f"{cluster.get_url(gateway_index=int(IS_CONTROL))}/pages/_update/0"
    return measure_writes(cluster, "third", url, {"doc": {"price": 1}, "detect_noop": False})


def aggregate_many_metrics(cluster: StressCluster) -> str:
    properties = {"seller": {"type": "long"}, "price": {"type": "double"}}
    create_index(cluster.get_url(), "prices", properties, {"number_of_shards": 3, "number_of_replicas": 0})
    load_documents(cluster.get_url(), "prices", ({"seller": key % 1900, "price": key * 1.1} for key in range(20_000)))
    metrics = {f"m{number}": {"stats": {"field": "price"}} for number in range(1 if IS_CONTROL else 1000)}
    body = {"size": 0, "aggs": {"sellers": {"terms": {"field": "seller", "size": 1}, "aggs": metrics}}}
    return measure_writes(cluster, "another", f"{cluster.get_url()}/prices/_search", body)


run_reproduction(
    lambda: run_cases(
        {
            "document": write_expensive_documents,
            "update": update_expensive_document,
            "aggregations": aggregate_many_metrics,
        }
    )
)
