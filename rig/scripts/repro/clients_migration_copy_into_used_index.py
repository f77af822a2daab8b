"""BR-04, CL-02: both copies of docs/migration.md go wrong if the destination index has documents from an earlier step.

1. "If the copy fails, run it again" fails for ever once a copied id has been relisted after OpenSearch's `gc_deletes` (60 s, here
   1 s), because its version starts again at 1.
2. The way back exits with 0, and leaves in OpenSearch each listing that was deleted in Tidemark.
3. Step 1 gets 400 if `listings` is an alias in OpenSearch.
The script deletes a destination index only if the guide says so, or if the way back has refused it. With --control it always does,
and uses no alias. Needs npm, curl, jq, and TIDEMARK_OPENSEARCH_HOME.
"""

import os
import re
import subprocess
import time

from clients_support import fetch_sources, install_elasticdump, read_migration_commands, refresh_index, send_checked
from harness import IS_CONTROL, PROJECT_DIRECTORY, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch

PURGE_STEP = r"If the copy fails, delete and \[purge\]\S+ the index in Tidemark"


def read_reverse_commands() -> str:
    blocks = re.findall(r"```sh\n(.*?)```", (PROJECT_DIRECTORY / "docs/migration.md").read_text(), re.DOTALL)
    return next(block for block in blocks if '--input="$TIDEMARK' in block)


def reproduce() -> list[str]:
    violations = []
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        url, working_directory = cluster.get_url(), install_elasticdump(cluster.directory)

        def run_commands(commands: str, check: bool = True) -> subprocess.CompletedProcess:
            environment = {**os.environ, "OPENSEARCH": opensearch_url, "TIDEMARK": url}
            return subprocess.run(
                ["bash", "-ec", commands],
                cwd=working_directory,
                env=environment,
                capture_output=True,
                text=True,
                check=check,
            )

        def create_destination() -> None:
            run_commands(read_migration_commands("Create the index"))
            run_commands(read_migration_commands("Prepare for the feed"))

        if not IS_CONTROL:
            send_checked("PUT", f"{opensearch_url}/listings_v1", {"aliases": {"listings": {}}})
            if run_commands(read_migration_commands("Create the index"), check=False).returncode != 0:
                violations.append("the index cannot be created from an alias")
            send_checked("DELETE", f"{opensearch_url}/listings_v1")
            send_request("DELETE", f"{url}/listings")

        for document_id in ("sold", "relisted", "relisted"):
            send_checked("PUT", f"{opensearch_url}/listings/_doc/{document_id}", {"price": 20})
        create_destination()
        run_commands(read_migration_commands("Copy the documents"))

        send_checked("PUT", f"{opensearch_url}/listings/_settings", {"gc_deletes": "1s"})
        send_checked("DELETE", f"{opensearch_url}/listings/_doc/relisted")
        time.sleep(3)
        send_checked("PUT", f"{opensearch_url}/listings/_doc/relisted", {"price": 15})
        send_checked("PUT", f"{opensearch_url}/listings/_settings", {"gc_deletes": None})
        if IS_CONTROL or re.search(PURGE_STEP, (PROJECT_DIRECTORY / "docs/migration.md").read_text()):
            send_checked("DELETE", f"{url}/listings")
            for deleted_index in send_request("GET", f"{url}/_deleted_indices").body["indices"]:
                send_checked("DELETE", f"{url}/_deleted_indices/{deleted_index['uuid']}")
            create_destination()
        results = [run_commands(read_migration_commands("Copy the documents"), check=False) for _ in range(2)]
        if all(result.returncode != 0 for result in results):
            violations.append(f"every repeated copy fails: {(results[-1].stdout + results[-1].stderr).strip()[-270:]}")

        send_checked("DELETE", f"{url}/listings/_doc/sold")
        if IS_CONTROL:
            send_checked("DELETE", f"{opensearch_url}/listings")
        if run_commands(read_reverse_commands(), check=False).returncode != 0:
            send_checked("DELETE", f"{opensearch_url}/listings")
            run_commands(read_reverse_commands())
        refresh_index(opensearch_url, "listings")
        if (sources := fetch_sources(opensearch_url, "listings")) != fetch_sources(url, "listings"):
            violations.append(f"the way back exited with 0, but OpenSearch differs from Tidemark: {sources}")
    return violations


run_reproduction(reproduce)
