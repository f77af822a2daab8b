"""An index definition or an `_analyze` request within the documented limits ends the process of a leader or a gateway.

Promises WR-19, LM-06, LM-07 and LM-10. Expected: a result or a 400, and every process keeps running.

Case analyze_shingles: `_analyze` of 1.5 kB with 12 `shingle` filters of 8 words. Each makes a token 8 times as long, and only
the last filter's output is checked. With --control, there are 2 filters.
Case indexed_shingles: the same analyzer in an index, and a document of 500 bytes. The gateway's resend ends the next leader.
Case field_paths: a mapping of 1.8 MB has 950 fields below 40 objects with names of 45,000 characters, and each field copies
its whole path. With --control, the names have 45 characters.

Name cases on the command line to run only those. `--heap 4g` changes the heap from the default of 1g.
"""

from typing import Any

from harness import IS_CONTROL, run_reproduction, wait_until
from stress_support import StressCluster, describe_response, run_cases, send_timed_request

SHINGLE_FILTER = {"type": "shingle", "min_shingle_size": 8, "max_shingle_size": 8, "output_unigrams": False}
SHINGLE_FILTER_COUNT = 2 if IS_CONTROL else 12
TEXT = "wool coat " * 50


def check_request(cluster: StressCluster, method: str, path: str, body: Any) -> str:
    # The gateways are on us-east-2 and us-east-3. One in the leader's process could not send the request again.
    url = cluster.get_url(gateway_index=int(cluster.get_leader() != "us-east-3"))
    response, seconds = send_timed_request(method, url + path, body, timeout=60)
    print(f"  {method} {path}: {seconds} s, {describe_response(response, 120)}")
    return wait_until(cluster.describe_exits, timeout=0 if 0 < response.status < 500 else 3)


def check_indexed_shingles(cluster: StressCluster) -> str:
    analyzer = {"tokenizer": "standard", "filter": ["shingles"] * SHINGLE_FILTER_COUNT}
    settings = {
        "number_of_shards": 1,
        "analysis": {"filter": {"shingles": SHINGLE_FILTER}, "analyzer": {"default": analyzer}},
    }
    definition = {"settings": settings, "mappings": {"properties": {"title": {"type": "text"}}}}
    return check_request(cluster, "PUT", "/shingles", definition) or check_request(
        cluster, "PUT", "/shingles/_doc/1", {"title": TEXT}
    )


def check_analyze_shingles(cluster: StressCluster) -> str:
    body = {"tokenizer": "standard", "filter": [SHINGLE_FILTER] * SHINGLE_FILTER_COUNT, "text": TEXT}
    return check_request(cluster, "POST", "/_analyze", body)


def check_field_paths(cluster: StressCluster) -> str:
    properties = {f"f{index}": {"type": "keyword"} for index in range(950)}
    for _ in range(40):
        properties = {"a" * (45 if IS_CONTROL else 45_000): {"properties": properties}}
    return check_request(
        cluster, "PUT", "/field_paths", {"settings": {"number_of_shards": 1}, "mappings": {"properties": properties}}
    )


run_reproduction(
    lambda: run_cases(
        {
            "analyze_shingles": check_analyze_shingles,
            "indexed_shingles": check_indexed_shingles,
            "field_paths": check_field_paths,
        }
    )
)
