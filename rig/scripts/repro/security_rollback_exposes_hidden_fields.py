"""SE-04: the rollback of a rebuild that added `_source.excludes` exposes the field unconfirmed, also in later documents.

--region rolls back one region. With --control, both generations exclude the field.
"""

import sys

from clients_support import index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_cli, run_reproduction, wait_until
from rebuild_support import wait_for_rebuild_state

MAPPINGS = {"_source": {"excludes": ["seller_email"]}}
ROLLBACK_OPTION = "--rollback=us-east" if "--region" in sys.argv else "--rollback"


def fetch_restored_source(index_url: str) -> dict:
    if not wait_until(lambda: send_checked("GET", f"{index_url}/_count").body["_replication"]["generation"] == 3, 60):
        raise RuntimeError("the rollback did not end within 60 s")
    return send_checked("GET", f"{index_url}/_doc/1").body["_source"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        index_url = f"{url}/listings"
        send_checked("PUT", index_url, {"mappings": MAPPINGS if IS_CONTROL else {}})
        send_checked("POST", f"{index_url}/_rebuild", {"mappings": MAPPINGS, "keep_previous": "1h"})
        wait_for_rebuild_state(url, "listings", "active")
        index_documents(url, "listings", [(1, {"title": "lamp", "seller_email": "ann@example.com"})])
        command = ["rebuild", "--url", url, "--index", "listings", ROLLBACK_OPTION]
        result = run_cli(*command, check=IS_CONTROL)
        if result.returncode == 0:
            source = fetch_restored_source(index_url)
            return [f"after an unconfirmed rollback, a get returns {source}"] if "seller_email" in source else []
        if "seller_email" not in result.stderr:
            raise RuntimeError(f"the rollback failed for another reason: {result.stderr}")
        run_cli(*command, "--confirm-field-changes", "_source")
        return [] if "seller_email" in fetch_restored_source(index_url) else ["the confirmed rollback has no effect"]


run_reproduction(reproduce)
