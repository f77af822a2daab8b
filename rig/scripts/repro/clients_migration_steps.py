"""CL-02, CL-03: steps 1 and 3 of docs/migration.md, run as written against OpenSearch 3.5, lose or change data.

1. Step 3 does not refresh the source. Writes that OpenSearch acknowledged before the noted feed position, but has not
   refreshed, are in neither the copy nor the replay: a new listing is missing, and a deleted one returns.
2. Without `--support-big-int`, elasticdump rounds every integer above 2^53.
3. Step 1 gets 400 if dynamic mapping has seen a date such as 2024/01/31, because OpenSearch adds `print_format`.

The commands are read from the document. --control refreshes the source, and uses a small integer and an ISO date.
Needs npm, curl, jq, and TIDEMARK_OPENSEARCH_HOME (see .ci/install-opensearch) or a scratch node at OPENSEARCH_URL.
"""

import os
import subprocess

from clients_support import fetch_sources, install_elasticdump, read_migration_commands, refresh_index, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction
from opensearch_support import start_opensearch


def reproduce() -> list[str]:
    violations = []
    seller_id = 1234567890 if IS_CONTROL else 1234567890123456789
    with start_opensearch() as source_url, Cluster("--regions", 1) as cluster:
        url, working_directory = cluster.get_url(), install_elasticdump(cluster.directory)

        def run_step(heading: str) -> subprocess.CompletedProcess:
            environment = {**os.environ, "OPENSEARCH": source_url, "TIDEMARK": url}
            command = ["bash", "-ec", read_migration_commands(heading)]
            return subprocess.run(
                command, cwd=working_directory, env=environment, capture_output=True, text=True, check=True
            )

        send_checked("PUT", f"{source_url}/listings", {"settings": {"refresh_interval": "120s"}})
        send_checked("PUT", f"{source_url}/listings/_doc/kept", {"seller_id": seller_id})
        send_checked("PUT", f"{source_url}/listings/_doc/sold?refresh=true", {"seller_id": 1})
        run_step("Create the index")
        send_checked("DELETE", f"{source_url}/listings/_doc/sold")
        send_checked("PUT", f"{source_url}/listings/_doc/new", {"seller_id": 2})
        if IS_CONTROL:
            refresh_index(source_url, "listings")
        run_step("Copy the documents")
        refresh_index(url, "listings")
        sources = fetch_sources(url, "listings")
        print(f"copied: {sources}")
        if set(sources) != {"kept", "new"}:
            violations.append(
                f"at the noted position OpenSearch had the ids kept and new; the copy has {sorted(sources)}"
            )
        if sources["kept"]["seller_id"] != seller_id:
            violations.append(f"seller_id {seller_id} was copied as {sources['kept']['seller_id']}")

        send_checked("DELETE", f"{url}/listings")
        send_checked(
            "PUT", f"{source_url}/listings/_doc/dated", {"listed": "2024-01-31" if IS_CONTROL else "2024/01/31"}
        )
        output = run_step("Create the index").stdout
        send_checked("DELETE", f"{source_url}/listings")
        if '"acknowledged":true' not in output:
            violations.append(f"step 1 refused a mapping that OpenSearch generated: {output[:200]}")
    return violations


run_reproduction(reproduce)
