"""Two small cases: a weight change exceeds limits.max_replicas_per_node (LM-11), and under a high timer_scale a healthy
region reports red (OP-20)."""

import re
import time

from harness import IS_CONTROL, run_reproduction, wait_until
from upgrade_support import Deployment, require_status

MAX_REPLICA_COUNT = 4
SHARD_COUNT = 9
TIMER_SCALE = 3 if IS_CONTROL else 15
WEIGHT = 100 if IS_CONTROL else 1_000


def check_health(deployment: Deployment) -> list[str]:
    problems = []
    for _ in range(40):
        health = deployment.send_request("GET", "/_cluster/health").body
        if health["status"] == "red" and deployment.send_request("GET", "/listings/_count").status == 200:
            problems.append(health["problems"])
        time.sleep(0.2)
    if len(problems) < 4:
        return []
    return [
        f"with timer_scale {TIMER_SCALE}, health was red {len(problems)} of 40 times while reads got 200: {problems[0]}"
    ]


def check_replica_limit(deployment: Deployment) -> list[str]:
    def get_replica_count() -> int:
        metrics_text = deployment.send_request("GET", "/metrics").body
        return int(float(re.search(r"(?m)^tidemark_index_replicas (\S+)", metrics_text).group(1)))

    port = deployment.get_port("east-1")
    node = {"name": "east-1", "region": "east", "host": deployment.host, "roles": ["log", "relay", "index", "gateway"]}
    node |= {"port": port, "http_port": port + 1, "raft_port": port + 2, "weight": WEIGHT}
    response = require_status(deployment.send_request("POST", "/_cluster/nodes", {"nodes": [node]}), 200, 400)
    if response.status == 400 or not wait_until(lambda: get_replica_count() > MAX_REPLICA_COUNT, 40, 1):
        return []
    creation = deployment.send_request("PUT", "/other", {"settings": {"number_of_replicas": 0}})
    return [
        f"weight {WEIGHT} was accepted, and east-1 holds {get_replica_count()} replicas, over the limit of "
        f"{MAX_REPLICA_COUNT}; creating an index of one replica now gets {creation.status}"
    ]


def reproduce() -> list[str]:
    with Deployment({"limits.max_replicas_per_node": MAX_REPLICA_COUNT, "timer_scale": TIMER_SCALE}) as deployment:
        deployment.start_nodes()
        deployment.require_green()
        definition = {"settings": {"number_of_shards": SHARD_COUNT, "number_of_replicas": 0}}
        require_status(deployment.send_request("PUT", "/listings", definition), 200)
        deployment.require_green()
        return check_health(deployment) + check_replica_limit(deployment)


run_reproduction(reproduce)
