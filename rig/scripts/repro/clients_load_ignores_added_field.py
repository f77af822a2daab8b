"""CL-12: through a region that has not switched, load does not convert a new numeric field, so 1.250 (1250) is indexed as 1.25.

With --control, load uses the region that has switched.
"""

from clients_support import count_documents, run_load
from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import create_index, refresh_region, require_success
from rebuild_support import wait_for_rebuild_state

MAPPINGS = {"properties": {"id": {"type": "keyword"}}}
NEW_MAPPINGS = {"properties": {"id": {"type": "keyword"}, "price": {"type": "double"}}}


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url, load_url = cluster.get_url(), cluster.get_url("us-east" if IS_CONTROL else "us-west")
        create_index(url, "listings", {"number_of_shards": 1}, MAPPINGS)
        require_success("POST", f"{url}/listings/_rebuild", {"mappings": NEW_MAPPINGS, "cutover": "manual"})
        require_success("POST", f"{url}/listings/_rebuild/_cutover?region=us-east")
        wait_for_rebuild_state(url, "listings", "active", "us-east")
        refresh_region(load_url)
        path = cluster.directory / "listings.csv"
        path.write_text("id;price\na;1.250\nb;80\n")
        exit_code = run_load(load_url, "listings", path, "--decimal-separator", "comma").returncode
        refresh_region(url)
        if count_documents(url, "listings", {"range": {"price": {"lt": 2}}}):
            return [f"load exited with {exit_code}, and us-east has indexed the price 1.25, expected 1250"]
    return []


run_reproduction(reproduce)
