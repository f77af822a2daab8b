"""BR-04, CL-02: after docs/migration.md, Tidemark has writes of the feed that OpenSearch refused, and a sold listing is back.

The feed is the first of step 2: it never reuses an id, but can deliver an edit after the delete. The copy has no tombstones, so
if the noted position is between the two, the replayed edit creates the listing. A replayed partial update that had preceded
its listing's `create`, and had got 404, changes the copied listing. The script pauses the feed, and resends earlier deletes, only
if the guide says so. With --control the position is noted after both late events.
Needs npm, curl, jq, and TIDEMARK_OPENSEARCH_HOME.
"""

import os
import subprocess

from clients_support import fetch_sources, install_elasticdump, read_migration_commands, refresh_index, send_checked
from harness import IS_CONTROL, PROJECT_DIRECTORY, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch

FEED_EVENTS = [
    ("PUT", "_doc/sold?version=1&version_type=external", {"status": "available", "price": 20}),
    ("DELETE", "_doc/sold?version=3&version_type=external", None),
    ("PUT", "_doc/sold?version=2&version_type=external", {"status": "available", "price": 15}),
    ("POST", "_update/new", {"doc": {"price": 1}}),
    ("PUT", "_create/new", {"status": "available", "price": 30}),
]


def send_events(url: str, events: list[tuple[str, str, dict | None]]) -> None:
    for method, path, body in events:
        print(f"{method} {url}/listings/{path}: {send_request(method, f'{url}/listings/{path}', body).status}")


def reproduce() -> list[str]:
    with start_opensearch() as source_url, Cluster("--regions", 1) as cluster:
        url, working_directory = cluster.get_url(), install_elasticdump(cluster.directory)

        def run_step(heading: str) -> None:
            environment = {**os.environ, "OPENSEARCH": source_url, "TIDEMARK": url}
            command = ["bash", "-ec", read_migration_commands(heading)]
            subprocess.run(command, cwd=working_directory, env=environment, capture_output=True, check=True)

        feed_position = 4 if IS_CONTROL else 2
        send_events(source_url, FEED_EVENTS[:feed_position])
        run_step("Create the index")
        send_checked("PUT", f"{url}/listings/_settings", {"skip_writes_to_deleted": True})
        guide = (PROJECT_DIRECTORY / "docs/migration.md").read_text()
        snapshot_position = feed_position if "Pause the feed" in guide else len(FEED_EVENTS)
        send_events(source_url, FEED_EVENTS[feed_position:snapshot_position])
        run_step("Copy the documents")
        send_events(source_url, FEED_EVENTS[snapshot_position:])
        if "the deletes from before the position" in guide:
            send_events(url, [event for event in FEED_EVENTS[:feed_position] if event[0] == "DELETE"])
        send_events(url, FEED_EVENTS[feed_position:])
        refresh_index(source_url, "listings")
        refresh_index(url, "listings")
        expected_sources, sources = fetch_sources(source_url, "listings"), fetch_sources(url, "listings")
        return [
            f"Tidemark has [{document_id}] as {sources.get(document_id)}, OpenSearch as {expected_sources.get(document_id)}"
            for document_id in sorted(sources.keys() | expected_sources.keys())
            if sources.get(document_id) != expected_sources.get(document_id)
        ]


run_reproduction(reproduce)
