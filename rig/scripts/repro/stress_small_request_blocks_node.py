"""LM-10, WR-19: requests of 3 kB to 4 MB end a node or block it. Arguments select cases.

aliases: each action repeats the index name. filter_path: the cost of `**` segments is cubic. template: the steps of a
dynamic template omit its pattern's length. fields: a field pattern is split again for each field, whatever the timeout.
--control sends the same requests with short names and patterns.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from stress_support import StressCluster, create_index, describe_response, load_documents, run_cases


def check_nodes(cluster: StressCluster) -> str:
    """Returns a violation if a node exits, or is still busy 15 s after the clients have disconnected."""
    wait_until(lambda: cluster.list_exited_nodes() or max(cluster.measure_busy_cores().values()) < 0.4, 15)
    if cluster.list_exited_nodes():
        return cluster.describe_exits()
    busy_cores = cluster.measure_busy_cores()
    body = '{"index":{}}\n{"price":1}\n' * 5000
    response = send_request("POST", f"{cluster.get_url()}/other/_bulk?filter_path=errors&timeout=4s", body, timeout=6)
    summary = f"{busy_cores=}; a bulk to another index gets {describe_response(response)}"
    print(summary)
    return summary if max(busy_cores.values()) > 0.7 or response.body != {"errors": False} else ""


def send_requests(cluster: StressCluster, request_count: int, method: str, path: str, body: dict | None) -> str:
    url = cluster.get_url()
    if send_request("HEAD", f"{url}/other").status == 404:
        create_index(url, "other", {"price": {"type": "long"}})
        load_documents(url, "other", [{"price": 1}] * 100)
    start_time = time.monotonic()
    with ThreadPoolExecutor(request_count) as executor:
        responses = list(executor.map(lambda _: send_request(method, url + path, body, 10), range(request_count)))
    print(f"{set(describe_response(response, 50) for response in responses)} in {time.monotonic() - start_time:.1f} s")
    return check_nodes(cluster)


def remove_aliases(cluster: StressCluster) -> str:
    action = {"index": "i" * (8 if IS_CONTROL else 100_000), "aliases": [f"a{number}" for number in range(20_000)]}
    return send_requests(cluster, 1, "POST", "/_aliases", {"actions": [{"remove": action}]})


def filter_response(cluster: StressCluster) -> str:
    filter_path = "**." * (1 if IS_CONTROL else 1000) + "absent"
    return send_requests(cluster, 8, "GET", f"/other/_search?size=100&filter_path={filter_path}", None)


def match_template(cluster: StressCluster) -> str:
    template = {"match": "*a" * (1 if IS_CONTROL else 50_000), "mapping": {"copy_to": "title"}}
    mappings = {"dynamic_templates": [{"copy": template}], "properties": {"title": {"type": "text"}}}
    print(describe_response(send_request("PUT", f"{cluster.get_url()}/listings", {"mappings": mappings})))
    return send_requests(cluster, 8, "PUT", "/listings/_doc/1", {"sizes": [1] * 200_000})


def expand_fields(cluster: StressCluster) -> str:
    create_index(cluster.get_url(), "wide", {f"f{number}": {"type": "text"} for number in range(990)})
    query = {"multi_match": {"query": "a", "fields": ["*a" * (1 if IS_CONTROL else 2_000_000)]}}
    return send_requests(cluster, 4, "POST", "/wide/_search", {"timeout": "1s", "query": query})


CASES = {"fields": expand_fields, "aliases": remove_aliases, "filter_path": filter_response, "template": match_template}
run_reproduction(lambda: run_cases(CASES))
