"""A region on 0.2.0 indexes every write that an upgraded leader saves during a rebuild (OP-16, OP-18, RD-01, WR-19).

us-east is upgraded, and us-west is not. While us-west is cut off, PUT _mapping adds a field to a strict mapping, and listings are
updated with it. us-west then replays them into its old generation. Needs TIDEMARK_PREVIOUS_HOME (0.2.0). --control upgrades both regions.
"""

import json
import time

from harness import CLI, IS_CONTROL, Cluster, run_reproduction, send_request
from rebuild_support import index_documents, require_status
from upgrade_support import get_previous_home

MAPPINGS = {"dynamic": "strict", "properties": {"title": {"type": "text"}, "status": {"type": "keyword"}}}
BANNED_IDS = [str(number) for number in range(20)]
QUERY = {"bool": {"filter": {"ids": {"values": BANNED_IDS}}, "must_not": {"term": {"status": "banned"}}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2, cli=str(get_previous_home() / "bin/tidemark")) as cluster:
        home_url, remote_url = cluster.get_url(), cluster.get_url("us-west")
        require_status(send_request("PUT", f"{home_url}/items", {"mappings": MAPPINGS}), 200)
        documents = ((str(number), {"title": f"wool coat {number}", "status": "available"}) for number in range(30_000))
        index_documents(home_url, "items", documents)
        cluster.cli = CLI
        for node in cluster.read_endpoints()["nodes"]:
            if IS_CONTROL or node.startswith("us-east"):
                cluster.run_local("stop", node)
                cluster.run_local("start", node)
                url = home_url if node.startswith("us-east") else remote_url
                require_status(
                    send_request("GET", f"{url}/_cluster/health?wait_for_status=green&timeout=90s", timeout=100), 200
                )
        cluster.run_local("cut", "us-west")
        added = {"properties": {"ban_reason": {"type": "keyword"}}}
        print(require_status(send_request("PUT", f"{home_url}/items/_mapping?timeout=90s", added, timeout=100), 200))
        for document_id in BANNED_IDS:
            patch = {"doc": {"status": "banned", "ban_reason": "counterfeit"}}
            update_url = f"{home_url}/items/_update/{document_id}"
            response = send_request("POST", update_url, patch)
            if not IS_CONTROL and response.status == 400:
                # Home may refuse the new field while a replica of 0.2.0 could not index the document.
                response = send_request("POST", update_url, {"doc": {"status": "banned"}})
            seq_no = require_status(response, 200)["_seq_no"]
        cluster.run_local("heal")
        wrong_responses = []
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            response = send_request("POST", f"{remote_url}/items/_count?min_watermark={seq_no}", {"query": QUERY})
            if response.status == 200:
                if response.body["count"]:
                    wrong_responses.append(response.body)
                if response.body["_replication"]["generation"] > 1:
                    break
            time.sleep(0.05)
        else:
            raise RuntimeError(f"us-west did not switch within 90 s: {response.body}")
        if not wrong_responses:
            return []
        return [
            f"{len(wrong_responses)} responses count banned listings under must_not: {json.dumps(wrong_responses[-1])}"
        ]


run_reproduction(reproduce)
