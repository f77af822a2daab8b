"""FT-04, WR-01, OP-11: three replacement log nodes found a second history, which then takes the cluster's writes.

Steps 1 and 2 of docs/membership.md#replace-a-node are done for all three home nodes at once: the new file lists the new
nodes and not the old ones. `cluster add` refuses that file, and accepts one that also lists the old nodes. After the
next change of leader, gateways follow the leader of the new nodes' own Raft group.
With --control, the new nodes start with the file that lists all six.
"""

import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness import CLI, IS_CONTROL, Cluster, run_cli, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_index,
    describe_result,
    get_health,
    log_step,
    wait_for_leader,
    write_bulk,
)

NEW_NODES = ["us-east-4", "us-east-5", "us-east-6"]


def write_config(cluster: Cluster, file_name: str, keeps_old_nodes: bool) -> Path:
    text = (cluster.directory / "cluster.yaml").read_text()
    base_port = int(re.search(r" port: (\d+)", text).group(1)) + 200
    new_entries = "".join(
        f"- {{name: {node}, region: us-east, roles: [log, relay, index, gateway], host: 127.0.0.1,"
        f" port: {base_port + index}, raft_port: {base_port + 3 + index}, http_port: {base_port + 6 + index}}}\n"
        for index, node in enumerate(NEW_NODES)
    )
    header, old_entries, settings = re.fullmatch(r"(.*?nodes:\n)(.*)(^settings:.*)", text, re.S | re.M).groups()
    config_file = cluster.directory / file_name
    config_file.write_text(header + (old_entries if keeps_old_nodes else "") + new_entries + settings)
    return config_file


def start_node(cluster: Cluster, stack: ExitStack, config_file: Path, node: str) -> None:
    log_file = stack.enter_context(open(cluster.directory / f"logs/{node}.log", "a"))
    command = [CLI, "node", "--config", config_file, "--name", node, "--data-dir", cluster.directory / "data" / node]
    options = "TIDEMARK_JAVA_OPTS=-Xms64m -Xmx512m -XX:TieredStopAtLevel=1"
    process = subprocess.Popen(["env", options, *command], stdout=log_file, stderr=log_file)
    stack.callback(process.wait)
    stack.callback(process.kill)


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster, ExitStack() as new_processes:
        urls = [cluster.get_url(gateway_index=index) for index in range(2)]
        create_index(urls[0], "listings")
        write_bulk(urls[0], "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        new_file, complete_file = write_config(cluster, "new.yaml", False), write_config(cluster, "all.yaml", True)
        for node in NEW_NODES:
            start_node(cluster, new_processes, complete_file if IS_CONTROL else new_file, node)
        if not wait_until(lambda: all("started with roles" in cluster.read_log(node) for node in NEW_NODES), 90):
            raise RuntimeError(f"nodes {NEW_NODES} did not start: {cluster.read_log(NEW_NODES[0])[-500:]}")
        time.sleep(8)
        for config_file in (new_file, complete_file):
            result = run_cli("cluster", "add", *NEW_NODES, "--config", config_file, "--url", urls[0], check=False)
            log_step(f"cluster add with {config_file.name}: {describe_result(result)}")
        time.sleep(10)
        log_step(f"health problems: {get_health(urls[0]).get('problems')}")

        # A gateway tries the log nodes in order, so the outcome depends on which old node leads.
        url = urls[0]
        for _ in range(12):
            leader = wait_for_leader(url)
            log_step(f"pausing the leader {leader} for 3 s")
            if leader in LOG_NODES:
                os.kill(cluster.get_pid(leader), signal.SIGSTOP)
                try:
                    send_request("GET", f"{url}/_replication", timeout=1)
                    time.sleep(2)
                finally:
                    os.kill(cluster.get_pid(leader), signal.SIGCONT)
                time.sleep(2)
            response = send_request("PUT", f"{url}/listings/_doc/new", {"price": 1})
            if response.status == 404:
                violations.append(f"an old gateway answers a write to the existing index with {response.body}")
                break
        creation = send_request("PUT", f"{url}/orders?timeout=3s", {})
        write = send_request("PUT", f"{url}/orders/_doc/1", {"price": 1})
        log_step(f"PUT /orders: {creation.status}; write: {write.status} {write.body}")
        if violations:
            new_processes.close()
        if write.status == 201:
            if not wait_until(lambda: send_request("GET", f"{url}/orders/_doc/1").status == 200, 20):
                response = send_request("GET", f"{url}/orders/_doc/1")
                violations.append(f"a write saved at _seq_no {write.body['_seq_no']} is lost: {response.body}")
    return violations


run_reproduction(reproduce)
