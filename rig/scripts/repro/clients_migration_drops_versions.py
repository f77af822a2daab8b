"""CL-02: after the copy of docs/migration.md, a feed with external versions leaves Tidemark different from OpenSearch.

The copy drops the versions. Running it again, as the guide says after a failure, raises them, so the feed's next edit and delete
get 409. A redelivered old version, which OpenSearch refuses, is saved. With --control the copy runs once, and nothing is redelivered.
Needs npm, curl, jq, and TIDEMARK_OPENSEARCH_HOME.
"""
import os
import subprocess

from clients_support import fetch_sources, install_elasticdump, read_migration_commands, refresh_index
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch


def reproduce() -> list[str]:
    with start_opensearch() as source_url, Cluster("--regions", 1) as cluster:
        url, working_directory = cluster.get_url(), install_elasticdump(cluster.directory)

        def run_step(heading: str) -> None:
            environment = {**os.environ, "OPENSEARCH": source_url, "TIDEMARK": url}
            command = ["bash", "-ec", read_migration_commands(heading)]
            subprocess.run(command, cwd=working_directory, env=environment, capture_output=True, check=True)

        def send_event(base_url: str, document_id: str, version: int, status: str | None) -> None:
            target = f"{base_url}/listings/_doc/{document_id}?version={version}&version_type=external"
            response = send_request("PUT", target, {"status": status}) if status else send_request("DELETE", target)
            print(f"{target}: {response.status}")

        send_event(source_url, "edited", 1, "available")
        send_event(source_url, "deleted", 1, "available")
        send_event(source_url, "redelivered", 10, "sold")
        run_step("Create the index")
        for _ in range(1 if IS_CONTROL else 2):
            run_step("Copy the documents")
        for base_url in (source_url, url):
            send_event(base_url, "edited", 2, "sold")
            send_event(base_url, "deleted", 2, None)
            if not IS_CONTROL:
                send_event(base_url, "redelivered", 9, "available")
            refresh_index(base_url, "listings")
        expected_sources, sources = fetch_sources(source_url, "listings"), fetch_sources(url, "listings")
        return [] if sources == expected_sources else [f"Tidemark has {sources}, OpenSearch {expected_sources}"]


run_reproduction(reproduce)
