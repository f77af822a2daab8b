"""After `recover`, a document that release 0.3.0 wrote after the backup refuses the database's next version.

Under 0.3.0, a put with version 10 and one update store version 11. The cluster is upgraded, restored and recovered.
Expected: the delete with version 11 succeeds, as without the restore. With --control, the backup follows those writes.
With --counter, an unversioned attribute update precedes the delete.
TIDEMARK_PREVIOUS_HOME (0.3.0) is a built checkout of that release.
"""

import sys

from harness import IS_CONTROL, run_reproduction, wait_until
from merge_deployment_support import restore_nodes, run_logged
from operator_support import get_health, log_step, refresh_region, wait_for_leader
from upgrade_support import Deployment, get_previous_home, require_status

DOCUMENT_PATH = "/listings/_doc/1?version_type=external&version="
EARLIER_PATH = "/listings/_doc/0?version_type=external&version="


def reproduce() -> list[str]:
    with Deployment() as deployment:
        previous_cli, url = get_previous_home() / "bin/tidemark", deployment.get_url()
        backup_directory = deployment.directory / "backup"
        deployment.start_nodes(previous_cli)
        deployment.require_green()
        require_status(deployment.send_request("PUT", "/listings", {"settings": {"number_of_shards": 1}}), 200)
        require_status(deployment.send_request("PUT", f"{EARLIER_PATH}10", {"views": 0}), 201)
        require_status(deployment.send_request("POST", "/listings/_update/0", {"doc": {"views": 1}}), 200)
        if not IS_CONTROL:
            run_logged("backup", "--url", url, "--to", backup_directory, cli=previous_cli)
        require_status(deployment.send_request("PUT", f"{DOCUMENT_PATH}10", {"views": 0}), 201)
        require_status(deployment.send_request("POST", "/listings/_update/1", {"doc": {"views": 1}}), 200)
        if IS_CONTROL:
            run_logged("backup", "--url", url, "--to", backup_directory, cli=previous_cli)
        require_status(deployment.send_request("PUT", "/listings/_doc/2", {"views": 0}), 201)
        require_status(deployment.send_request("DELETE", "/listings/_doc/2"), 200)
        refresh_region(url)
        deployment.stop_nodes()
        deployment.start_nodes()
        deployment.require_green()
        if not wait_until(lambda: get_health(url).get("cluster_version") == "0.6", 60):
            raise RuntimeError("the cluster version is below 0.6 after 60 s")
        deployment.stop_nodes()
        restore_nodes(deployment, backup_directory)
        deployment.start_nodes()
        wait_for_leader(url)
        run_logged("recover", "--url", url, "--backup", backup_directory, "--to", deployment.directory / "exports")
        require_status(deployment.send_request("PUT", "/listings/_settings", {"allow_recreate": True}), 200)
        log_step(
            f"_create of a deleted id (bug 1482): {deployment.send_request('PUT', '/listings/_create/2', {}).status}"
        )
        if "--counter" in sys.argv:
            for document_id in (0, 1):
                update = deployment.send_request("POST", f"/listings/_update/{document_id}", {"doc": {"views": 2}})
                require_status(update, 200)
        log_step(f"delete of a document in the backup: {deployment.send_request('DELETE', f'{EARLIER_PATH}11').status}")
        deletion = deployment.send_request("DELETE", f"{DOCUMENT_PATH}11")
        return [] if deletion.status == 200 else [f"the delete at version 11 got {deletion.status}: {deletion.body}"]


run_reproduction(reproduce)
