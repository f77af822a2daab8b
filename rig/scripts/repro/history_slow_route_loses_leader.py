"""WR-06: on a route home whose round trip exceeds 2 s, a gateway forgets the leader every second.

The link between eu and us-east is cut, so eu's writes pass through us-west, with a round trip just over 2 s. Expected: each
write is saved within its timeout of 3 s. With --control, that round trip is 1.6 s.
"""

import time

from harness import IS_CONTROL, Cluster, Response, run_reproduction, send_request
from history_support import PeriodicRequests, create_index, get_reason, get_region_status, require_condition


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--rtt", "800ms" if IS_CONTROL else "1000ms") as cluster:
        create_index(cluster.get_url(), "listings")
        cluster.run_local("cut", "eu", "us-east")
        require_condition(lambda: get_region_status(cluster, "eu").get("parent") == "us-west", 60, "parent us-west")

        def send_write(timeout: int) -> Response:
            return send_request("POST", f"{cluster.get_url('eu')}/listings/_doc?timeout={timeout}s", {"price": 1})

        for _ in range(3):  # The gateway finds the leader, and measures the route.
            require_condition(lambda: send_write(25).status == 201, 60, "a saved write")
        with PeriodicRequests(lambda _: send_write(3), 4, 5) as writes:
            time.sleep(20)
        print("writes:", [(write.response.status, round(write.end - write.start, 1)) for write in writes.samples])
        failures = [write.response for write in writes.samples if write.response.status != 201]
        return [f"a write failed: {get_reason(response)}" for response in failures]


run_reproduction(reproduce)
