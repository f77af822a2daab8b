"""OP-04, OP-07, RD-01: a gateway that outlives home's log, relay and index nodes keeps the lost history's catalog.

Home starts empty, and the operator creates and loads its two indexes again, in another order. The surviving gateway
then answers a search of one index with the documents of the other. With --control, that gateway is restarted too.
Otherwise it has served the lost history, so no gateway may answer before a re-seed.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    bootstrap_home,
    create_index,
    get_health,
    get_replication,
    kill_nodes,
    log_step,
    refresh_region,
    resume_writes,
    run_membership_command,
    run_reseed,
    start_nodes,
    wait_for_green,
    write_bulk,
)

GATEWAY = "us-east-4"


def start_empty_home(cluster: Cluster, nodes: list[str]) -> None:
    kill_nodes(cluster, nodes)
    start_nodes(cluster, nodes, "--wipe")
    bootstrap_home(cluster.get_url())


def load_indexes(url: str, indexes: list[str], document_count: int) -> None:
    wait_for_green(url)
    for index in indexes:
        create_index(url, index, {"number_of_replicas": 2})
    log_step(f"created {indexes} through seq_no {get_replication(url)['committed_seq_no']}")
    for index in indexes:
        write_bulk(url, index, {f"{index}-{number}": {"status": index} for number in range(document_count)})
    refresh_region(url)


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1, "--set", "raft.election_timeout=2s") as cluster:
        cluster.run_local("add", GATEWAY, "--region", "us-east", "--roles", "gateway")
        run_membership_command(cluster, "add", GATEWAY)
        gateway_url = cluster.get_url(gateway_index=2)
        # Set-up: a new cluster whose cluster.yaml has the dedicated gateway from the first start.
        start_empty_home(cluster, [*LOG_NODES, GATEWAY])
        load_indexes(cluster.get_url(), ["listings", "sellers"], 10)
        wait_for_green(gateway_url)
        refresh_region(gateway_url)

        start_empty_home(cluster, [*LOG_NODES, GATEWAY] if IS_CONTROL else LOG_NODES)
        if not IS_CONTROL:
            urls = [cluster.get_url(), gateway_url]
            if wait_until(lambda: any(send_request("GET", f"{url}/listings/_count").status != 503 for url in urls), 15):
                violations.append("a gateway answers from the new history before a re-seed")
            run_reseed(cluster.get_url())
            resume_writes(cluster.get_url())
        load_indexes(cluster.get_url(), ["sellers", "listings"], 20)
        wait_for_green(gateway_url, 60)
        search = send_request("GET", f"{gateway_url}/listings/_search?size=2")
        if search.status != 200 or {hit["_source"]["status"] for hit in search.body["hits"]["hits"]} != {"listings"}:
            violations.append(f"with health {get_health(gateway_url)['status']}, /listings/_search gets {search.body}")
        refresh = send_request("POST", f"{gateway_url}/_refresh?timeout=5s")
        if refresh.status != 200:
            violations.append(f"_refresh gets {refresh.status}")
    return violations


run_reproduction(reproduce)
