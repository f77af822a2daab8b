"""OP-16, SE-02, SE-03: replicas of 0.2.0 and of this build index alike, and a rebuild after the upgrade takes the new rules.

An index with two synonym filters is rebuilt while only us-east is upgraded, and again once us-west is. Field patterns are checked in
both generations. Needs TIDEMARK_PREVIOUS_HOME (0.2.0). --control omits the first rebuild.
"""

from clients_support import fetch_sources, index_documents, send_checked
from harness import CLI, IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from upgrade_support import get_previous_home

REGIONS = ["us-east", "us-west"]
ANALYSIS = {
    "filter": {
        "first": {"type": "synonym", "synonyms": ["trainers, boots => shoes"]},
        "second": {"type": "synonym", "synonyms": ["trainers => sneakers"]},
    },
    "analyzer": {"default": {"tokenizer": "standard", "filter": ["first", "second"]}},
}
PROPERTIES = {"title": {"type": "text"}, "seller": {"properties": {"name": {"type": "keyword"}}}}
DOCUMENTS = {"boots": {"title": "boots", "seller": {"company": "Acme"}}, "sneakers": {"title": "sneakers"}}


def upgrade_region(cluster: Cluster, region: str) -> None:
    cluster.cli = CLI
    for node in cluster.read_endpoints()["nodes"]:
        if node.startswith(region):
            cluster.run_local("stop", node)
            cluster.run_local("start", node)
            send_checked("GET", f"{cluster.get_url(region)}/_cluster/health?wait_for_status=green&timeout=80s")


def rebuild_index(cluster: Cluster) -> None:
    def get_generation(region: str) -> int:
        return send_checked("GET", f"{cluster.get_url(region)}/items/_count").body["_replication"]["generation"]

    previous = get_generation("us-east")
    send_checked("POST", f"{cluster.get_url()}/items/_rebuild", {})
    if not wait_until(lambda: all(get_generation(region) > previous for region in REGIONS), 90):
        raise RuntimeError("the rebuild did not end within 90 s")


def check_terms(cluster: Cluster, stage: str, expected_ids: list[str]) -> list[str]:
    query = {"term": {"title": "sneakers"}}
    matches = {region: sorted(fetch_sources(cluster.get_url(region), "items", query)) for region in REGIONS}
    return [f"{stage}: {region} matches {ids}" for region, ids in matches.items() if ids != expected_ids]


def check_patterns(cluster: Cluster, stage: str) -> list[str]:
    statuses = [
        send_request("POST", f"{cluster.get_url()}/items/_count", {"query": {"exists": {"field": field}}}).status
        for field in ["seller", "tit*"]
    ]
    return [] if statuses == [400, 200] else [f"{stage}: expected the statuses [400, 200], got {statuses}"]


def reproduce() -> list[str]:
    with Cluster("--regions", 2, cli=str(get_previous_home() / "bin/tidemark")) as cluster:
        definition = {"settings": {"analysis": ANALYSIS}, "mappings": {"properties": PROPERTIES}}
        send_checked("PUT", f"{cluster.get_url()}/items", definition)
        index_documents(cluster.get_url(), "items", DOCUMENTS.items())
        upgrade_region(cluster, "us-east")
        if not IS_CONTROL:
            rebuild_index(cluster)
        violations = check_terms(cluster, "mixed", ["boots", "sneakers"])
        upgrade_region(cluster, "us-west")
        violations += check_terms(cluster, "upgraded", ["boots", "sneakers"]) + check_patterns(cluster, "upgraded")
        rebuild_index(cluster)
        return violations + check_terms(cluster, "rebuilt", ["sneakers"]) + check_patterns(cluster, "rebuilt")


run_reproduction(reproduce)
