"""Just after a cut, a gateway that is green refuses writes at once, because its own connections are still reopening.

Cuts and heals a region twelve times. --control sends no write during the cuts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from region_support import REGION, create_index, describe_response, get_health, require_condition


def write_when_green(url: str) -> str | None:
    require_condition(wait_until(lambda: get_health(url)["status"] == "green", 60, 0.01), "the region is green")
    response = send_request("POST", f"{url}/listings/_doc", {"price": 1})
    return None if response.status == 201 else f"a green gateway answered {describe_response(response)}"


def reproduce() -> list[str]:
    violations: list[str] = []
    with Cluster("--regions", 2, "--set", "stale_after=2s") as cluster, ThreadPoolExecutor() as executor:
        urls = [cluster.get_url(REGION, index) for index in (0, 1)]
        create_index(urls[0], "listings")
        for round_number in range(12):
            cluster.run_local("cut", REGION)
            time.sleep(1.5)
            for url in [] if IS_CONTROL else urls:
                send_request("POST", f"{url}/listings/_doc?timeout=200ms", {"price": 1})
            time.sleep(3 + round_number / 4)
            results = executor.map(write_when_green, urls)
            cluster.run_local("heal")
            violations += filter(None, results)
    return violations


run_reproduction(reproduce)
