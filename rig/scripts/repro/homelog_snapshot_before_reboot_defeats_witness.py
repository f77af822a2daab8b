"""journal/internals/log-nodes.md ("old disks lose no write, however many they are"): disks from before the last reboot defeat the acknowledgement marker.

All log directories are copied, the machines reboot, and 50 writes are saved. The nodes then start on the copies,
without another reboot. Expected: no leader until --force-recovery. With --control, the machines never reboot.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from history_support import get_ack_marker_directory
from homelog_support import INDEX, create_index, is_saved, load_documents, wait_for_green, wait_for_saved_write

NODES = ["us-east-1", "us-east-2", "us-east-3"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster, ThreadPoolExecutor() as executor:

        def run_on_all_nodes(command: str) -> None:
            list(executor.map(lambda node: cluster.run_local(command, node), NODES))

        url = cluster.get_url()
        create_index(url)
        run_on_all_nodes("kill")
        for node in NODES:
            shutil.copytree(cluster.directory / f"data/{node}/log", cluster.directory / f"snapshots/{node}")
            if not IS_CONTROL:
                shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
        run_on_all_nodes("start")
        wait_for_green(cluster)
        load_documents(url, "listing", 50)
        run_on_all_nodes("kill")
        for node in NODES:
            shutil.rmtree(cluster.directory / f"data/{node}/log")
            shutil.move(cluster.directory / f"snapshots/{node}", cluster.directory / f"data/{node}/log")
        run_on_all_nodes("start")
        if not is_saved(wait_for_saved_write([url], 25)):
            return []
        response = send_request("POST", f"{url}/{INDEX}/_update/listing-1", {"doc": {"price": 1}})
        return [f"home elected a leader below its markers; an update of a saved document gets {response.status}"]


run_reproduction(reproduce)
