"""A lost region returns with one old and one empty relay disk, and its watermark falls.

us-west-1 dies first. The other two relays publish a delete, and then return with an old and an empty disk, while the
region is cut off. Expected: no read shows the deleted document. With --control, the old disk's `relay` directory is
deleted, as docs/recovery.md says. With --connected, the region is not cut off, and needs 30 s to catch up. With --both-old, the
second disk is old too. With --running-gateway, a dedicated gateway has shown the delete, and keeps running. With
--connected --unreported, the two relays publish the delete during an earlier cut, so home's last report precedes it.
"""

import os
import shutil
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from homelog_support import get_data_directory
from library_support import delete_ack_marker
from operator_support import (
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    require_success,
    run_membership_command,
    start_nodes,
    write_bulk,
)

NODES = ["us-west-1", "us-west-2", "us-west-3"]
IS_CONNECTED = "--connected" in sys.argv
IS_UNREPORTED = "--unreported" in sys.argv
HAS_GATEWAY = "--running-gateway" in sys.argv
OLD_NODES = NODES[1:] if "--both-old" in sys.argv else NODES[1:2]


def reproduce() -> list[str]:
    with Cluster("--regions", 2, "--rtt", "30ms", "--replicas", 2) as cluster:
        home_url, url = cluster.get_url(), cluster.get_url("us-west")
        if HAS_GATEWAY:
            cluster.run_local("add", "us-west-4", "--region", "us-west", "--roles", "gateway")
            run_membership_command(cluster, "add", "us-west-4")
        witness_url = cluster.get_url("us-west", gateway_index=2) if HAS_GATEWAY else url
        create_index(home_url, "listings", {"number_of_shards": 1})
        if IS_CONNECTED:
            require_success("PUT", f"{home_url}/photos", {"mappings": {"dynamic": False}})
        write_bulk(home_url, "listings", {"sold": {"price": 1}})
        refresh_region(url)
        kill_nodes(cluster, NODES[:1] + OLD_NODES)
        for node in OLD_NODES:
            shutil.copytree(get_data_directory(cluster, node), cluster.directory / "old" / node)
        start_nodes(cluster, OLD_NODES[1:] if IS_UNREPORTED else OLD_NODES)
        if IS_CONNECTED:
            photos = {f"photo-{number}": {"image": os.urandom(100_000).hex()} for number in range(40)}
            write_bulk(home_url, "photos", photos)
        write_bulk(home_url, "listings", {"sold": None})
        if IS_UNREPORTED:
            # The only running relay receives the delete, and cannot publish it alone.
            time.sleep(10)
            cluster.run_local("cut", "us-west")
            start_nodes(cluster, OLD_NODES[:1])
        if not wait_until(lambda: send_request("GET", f"{witness_url}/listings/_doc/sold").status == 404, 60):
            raise RuntimeError("us-west did not show the delete within 60 s")

        kill_nodes(cluster, NODES[1:])
        if IS_CONNECTED:
            cluster.run_local("heal")
            cluster.run_local("limit", "us-west", "--bandwidth", "1mbit")
        else:
            cluster.run_local("cut", "us-west")
        for node in NODES:
            delete_ack_marker(cluster, node)
        for node in NODES[1:]:
            shutil.rmtree(get_data_directory(cluster, node))
        for node in OLD_NODES:
            shutil.copytree(cluster.directory / "old" / node, get_data_directory(cluster, node))
            if IS_CONTROL:
                shutil.rmtree(get_data_directory(cluster, node) / "relay")
        start_nodes(cluster, NODES)

        def read_status() -> int:
            return send_request("GET", f"{url}/listings/_doc/sold", timeout=10).status

        if wait_until(lambda: read_status() == 200, 30):
            return ["us-west shows the deleted document again"]
        log_step(f"before the heal: {read_status()}")
        cluster.run_local("heal")
        status = wait_until(lambda: {read_status()} & {200, 404}, 60)
        return [] if status == {404} else [f"expected 404 after the cut, got {status}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
