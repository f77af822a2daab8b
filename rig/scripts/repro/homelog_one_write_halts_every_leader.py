"""One write request ends the leader's process, and the gateway's resend ends that of the next leader.

Promises WR-13, WR-19, LM-07 and FT-01. Expected: the request gets a result or a 400, and every process keeps running.

Case stack_overflow: a field has a `pattern_replace` filter for the pattern \\R+, and a document of 180 kB has line endings
that alternate between CRLF and LF. With --control, they are all LF.

Case large_receipt: a field with a name of 10,000 characters is a `copy_to` target. A bulk of 70 kB has 1,999 invalid
items, whose errors name that field, and then a valid one. With --control, the name has 100 characters.
"""

import json

from harness import IS_CONTROL, Cluster, Response, run_reproduction, send_request
from homelog_support import (
    describe_response,
    is_running,
    list_log_nodes,
    print_step,
    require_condition,
    wait_for_green,
    wait_for_leader,
)


def create_case_index(url: str, index: str, definition: dict) -> None:
    response = send_request("PUT", f"{url}/{index}", definition, timeout=60)
    require_condition(response.status in (200, 400), f"cannot create index={index}: {describe_response(response)}")


def send_stack_overflow_write(url: str) -> Response:
    analysis = {
        "char_filter": {"line_breaks": {"type": "pattern_replace", "pattern": "\\R+", "replacement": " "}},
        "analyzer": {"one_line": {"tokenizer": "standard", "char_filter": ["line_breaks"]}},
    }
    mappings = {"properties": {"description": {"type": "text", "analyzer": "one_line"}}}
    create_case_index(url, "stack_overflow", {"settings": {"analysis": analysis}, "mappings": mappings})
    description = "a" + ("\n\n\n" if IS_CONTROL else "\r\n\n") * 30_000 + "b"
    return send_request("PUT", f"{url}/stack_overflow/_doc/1", {"description": description}, timeout=60)


def send_large_receipt_write(url: str) -> Response:
    target_field = "n" * (100 if IS_CONTROL else 10_000)
    properties = {"price": {"type": "keyword", "copy_to": target_field}, target_field: {"type": "long"}}
    create_case_index(url, "large_receipt", {"mappings": {"properties": properties}})
    prices = ["free"] * 1999 + ["1"]
    body = "".join('{"index":{}}\n' + json.dumps({"price": price}) + "\n" for price in prices)
    return send_request("POST", f"{url}/large_receipt/_bulk?filter_path=errors", body, timeout=60)


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1, "--heap", "1g") as cluster:
        nodes = list_log_nodes(cluster)
        for case, send_write in ("stack_overflow", send_stack_overflow_write), (
            "large_receipt",
            send_large_receipt_write,
        ):
            for node in nodes:
                if not is_running(cluster, node):
                    cluster.run_local("start", node)
            wait_for_green(cluster, timeout=180)
            # The gateways are on us-east-2 and us-east-3. One in the leader's process could not send the write again.
            response = send_write(cluster.get_url(gateway_index=int(wait_for_leader(cluster) != "us-east-3")))
            print_step(f"{case}: {describe_response(response)}")
            exited_nodes = [node for node in nodes if not is_running(cluster, node)]
            if exited_nodes:
                log_lines = cluster.read_log(exited_nodes[0]).splitlines()
                error = next((line.strip() for line in reversed(log_lines) if " java.lang." in line), "")
                violations.append(f"{case}: one request ended the processes {exited_nodes}: {error[:150]}")
    return violations


run_reproduction(reproduce)
