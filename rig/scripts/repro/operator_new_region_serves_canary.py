"""RB-05: a region that is added while only home is released serves the canary's layout without a release.

With --control, us-west is the canary instead of home.
"""

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import create_index, require_success, run_membership_command, wait_for_green, write_bulk


def reproduce() -> list[str]:
    canary = "us-west" if IS_CONTROL else "us-east"
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url()

        def get_generation(region: str) -> str | None:
            response = send_request("GET", f"{cluster.get_url(region)}/listings/_count")
            return response.headers.get("x-tidemark-generation")

        create_index(url, "listings")
        write_bulk(url, "listings", {"listing-1": {"title": "oak lamp"}})
        require_success("POST", f"{url}/listings/_rebuild", {"settings": {"number_of_shards": 2}, "cutover": "manual"})
        require_success("POST", f"{url}/listings/_rebuild/_cutover?region={canary}")
        if not wait_until(lambda: get_generation(canary) == "2", 60):
            raise RuntimeError(f"region {canary} did not switch within 60 s")
        cluster.run_local("add-region", "eu")
        run_membership_command(cluster, "add-region", "eu")
        wait_for_green(cluster.get_url("eu"))
        generations = {region: get_generation(region) for region in ("us-east", "us-west", "eu")}
        return [] if generations["eu"] == "1" else [f"only {canary} is released, but the generations are {generations}"]


run_reproduction(reproduce)
