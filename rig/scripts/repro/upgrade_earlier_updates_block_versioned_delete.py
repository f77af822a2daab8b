#!/usr/bin/env python3
"""Two updates under 0.3.0 consume the database's next versions, so the sale's delete gets 409 after the upgrade.

TIDEMARK_PREVIOUS_HOME (0.3.0) is a built checkout. --control sends one update.
"""

from harness import IS_CONTROL, run_reproduction, wait_until
from upgrade_support import Deployment, get_previous_home, require_status

DOCUMENT_PATH = "/listings/_doc/1?version_type=external&version="


def reproduce() -> list[str]:
    with Deployment() as deployment:
        deployment.start_nodes(get_previous_home() / "bin/tidemark")
        deployment.require_green()
        require_status(deployment.send_request("PUT", "/listings", {}), 200)
        require_status(deployment.send_request("PUT", f"{DOCUMENT_PATH}10", {"views": 0}), 201)
        for view_count in range(1, 2 if IS_CONTROL else 3):
            require_status(deployment.send_request("POST", "/listings/_update/1", {"doc": {"views": view_count}}), 200)
        deployment.stop_nodes()
        deployment.start_nodes()
        deployment.require_green()
        if not wait_until(
            lambda: deployment.send_request("GET", "/_cluster/health").body["cluster_version"] >= "0.5", 60
        ):
            raise RuntimeError("the cluster version is below 0.5 after 60 s")
        deletion = deployment.send_request("DELETE", f"{DOCUMENT_PATH}11")
        return [] if deletion.status == 200 else [f"the delete at version 11 got {deletion.status}: {deletion.body}"]


run_reproduction(reproduce)
