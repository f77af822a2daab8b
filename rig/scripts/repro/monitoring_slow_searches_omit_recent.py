#!/usr/bin/env python3
"""/_slow_searches is empty although a search of the last 15 minutes took a second (TK-01).

20 searches take 2 s at minute 0, and one takes 1 s at minute 14. Expected: at minute 15.2 the list has that one.
libfaketime advances the gateway's wall clock; --real-time waits instead. --control has 19 searches at minute 0.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from access_support import create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction, wait_until

GATEWAY_NODE = "us-east-2"
USES_REAL_TIME = "--real-time" in sys.argv


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster, ThreadPoolExecutor(20) as executor:
        admin = create_client(cluster, "admin")
        offset_file = cluster.directory / "clock-offset"
        if not USES_REAL_TIME:
            offset_file.write_text("+0\n")
            clock_environment = {
                "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                "FAKETIME_TIMESTAMP_FILE": str(offset_file),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            cluster.run_local("stop", GATEWAY_NODE)
            os.environ.update(clock_environment)
            cluster.run_local("start", GATEWAY_NODE)
            for name in clock_environment:
                del os.environ[name]
            if not wait_until(
                lambda: admin.send_request("GET", "/_cluster/health?wait_for_status=green").status == 200, 90
            ):
                raise RuntimeError("the cluster is not green 90 s after the gateway's restart")
        admin.require_success("PUT", "/listings", {"settings": {"number_of_shards": 1}})
        start_time = time.monotonic()

        def advance_clock(offset_seconds: int) -> None:
            if USES_REAL_TIME:
                time.sleep(max(0.0, start_time + offset_seconds - time.monotonic()))
            else:
                offset_file.write_text(f"+{offset_seconds}\n")
                time.sleep(2.5)

        def send_slow_search(duration: str, opaque_id: str) -> None:
            path = f"/listings/_search?min_watermark={2**60}&freshness_timeout={duration}"
            admin.send_request("GET", path, headers={"X-Opaque-Id": opaque_id})

        def list_opaque_ids() -> list[str]:
            return [search["opaque_id"] for search in admin.require_success("GET", "/_slow_searches")["searches"]]

        early_count = 19 if IS_CONTROL else 20
        list(executor.map(lambda _: send_slow_search("2s", "early"), range(early_count)))
        if list_opaque_ids() != ["early"] * early_count:
            raise RuntimeError(f"expected {early_count} early searches, got {list_opaque_ids()}")
        advance_clock(14 * 60)
        send_slow_search("1s", "recent")
        advance_clock(15 * 60 + 12)
        opaque_ids = list_opaque_ids()
        if "early" in opaque_ids:
            raise RuntimeError(f"the early searches have not expired: {opaque_ids}")
        return (
            []
            if "recent" in opaque_ids
            else [f"a search of 1 s that is under 2 minutes old is missing; got {opaque_ids}"]
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
