"""Home saves a document that overflows the stack of every node that indexes it, also after each restart.

Promises WR-19, OP-15 and FT-01. An analyzer may have any number of filters, and each takes a stack frame. Home does not
analyze a short text, so with 18,000 filters the first failure is on the replicas. Expected: the index or the write gets 400,
or every node keeps running and restarts.

With --control, the analyzer has 20 filters. `--heap 4g` changes the heap from the default of 1g.
"""

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from stress_support import StressCluster, describe_response

FILTER_COUNT = 20 if IS_CONTROL else 18_000
PROPERTIES = {"title": {"type": "text"}}
RESTART_COUNT = 2


def build_settings(filter_count: int) -> dict:
    analyzer = {"tokenizer": "standard", "filter": ["uppercase"] * filter_count}
    return {"number_of_shards": 1, "number_of_replicas": 2, "analysis": {"analyzer": {"default": analyzer}}}


def reproduce() -> list[str]:
    violations = []
    with StressCluster() as cluster:
        url = cluster.get_url()
        response = send_request(
            "PUT",
            f"{url}/listings",
            {"settings": build_settings(FILTER_COUNT), "mappings": {"properties": PROPERTIES}},
            timeout=60,
        )
        print("create index:", describe_response(response))
        print(
            "write:",
            describe_response(
                send_request("PUT", f"{url}/listings/_doc/1?filter_path=result,_seq_no", {"title": "wool coat"})
            ),
        )
        if exits := wait_until(cluster.describe_exits, timeout=3):
            violations.append(f"after the write, {cluster.describe_exits() or exits}")
        for restart_index in range(RESTART_COUNT):
            cluster.run_local("down", check=False)
            result = cluster.run_local("up", *cluster.up_options, check=False)
            error_counts = {
                node: cluster.read_log(node).count("java.lang.StackOverflowError") for node in cluster.list_nodes()
            }
            print(
                f"restart {restart_index}: `local up` exited with {result.returncode}; StackOverflowError counts: {error_counts}"
            )
            if result.returncode != 0 or wait_until(cluster.list_exited_nodes, timeout=3):
                violations.append(
                    f"restart {restart_index} failed; StackOverflowError counts in the logs: {error_counts}"
                )
    return violations


run_reproduction(reproduce)
