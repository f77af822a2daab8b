"""WR-06: a region that has had no path to home for 3 s must answer writes with 503 at once, but each one waits 3 s.

--control omits the cut.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import create_index, get_reason


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url("us-west")
        create_index(url, "listings")
        send_request("PUT", f"{url}/listings/_doc/0", {"price": 0})
        if not IS_CONTROL:
            cluster.run_local("cut", "us-west")
        cut_time, violations = time.monotonic(), []
        time.sleep(8)
        for document_id in range(1, 4):
            start = time.monotonic()
            response = send_request("PUT", f"{url}/listings/_doc/{document_id}", {"price": 1})
            if (duration := time.monotonic() - start) > 1.5:
                violations.append(
                    f"a write {start - cut_time:.0f} s after the cut got {response.status} after "
                    f"{duration:.2f} s: {get_reason(response)}"
                )
        return violations


run_reproduction(reproduce)
