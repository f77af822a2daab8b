"""OP-05: an export from "the region with the highest watermark" omits confirmed writes that another region's relays hold.

Home is killed under writes. All regions then show one watermark, that of the last tick, but their logs end at different positions.
The script exports from the first region of `status` with that watermark. With --control it exports from the other one.
A race: it needs a confirmed write that us-west has received after the last tick.
"""

import itertools
import threading
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    get_replication,
    kill_nodes,
    log_step,
    read_sources,
    restore_node,
    run_export,
    run_load,
    run_parallel,
    run_reseed,
    start_nodes,
    wait_for_mismatch,
)

REGIONS = ["us-west", "us-east"] if IS_CONTROL else ["us-east", "us-west"]
WRITER_COUNT = 8


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        home_url = cluster.get_url()
        create_index(home_url, "listings")
        backup_directory = create_backup(cluster)
        confirmed_ids: set[str] = set()

        def write_until_failure(writer_index: int) -> None:
            for number in itertools.count():
                document_id = f"{writer_index}-{number}"
                if send_request("PUT", f"{home_url}/listings/_doc/{document_id}", {"price": number}).status != 201:
                    return
                confirmed_ids.add(document_id)

        for writer_index in range(WRITER_COUNT):
            threading.Thread(target=write_until_failure, args=(writer_index,), daemon=True).start()
        time.sleep(5)
        kill_nodes(cluster, LOG_NODES)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node), LOG_NODES)
        start_nodes(cluster, LOG_NODES)
        if not all(wait_for_mismatch(home_url, region) for region in REGIONS):
            raise RuntimeError(f"expected a mismatch in each of {REGIONS}: {get_replication(home_url)}")

        export_files = {region: cluster.directory / f"{region}.ndjson" for region in REGIONS}
        exported_regions = [
            region
            for region in REGIONS
            if run_export(cluster.get_url(region), backup_directory, "listings", export_files[region]).returncode == 0
        ]
        watermarks = {region: get_replication(home_url)["regions"][region]["watermark"] for region in exported_regions}
        chosen_region = max(exported_regions, key=watermarks.__getitem__)
        log_step(f"watermarks {watermarks}; loading the export of {chosen_region}")
        run_reseed(home_url)
        run_load(home_url, "listings", export_files[chosen_region]).check_returncode()

        exported_text = "".join(export_files[region].read_text() for region in exported_regions)
        missing_ids = confirmed_ids - read_sources(home_url, "listings").keys()
        lost_count = sum(f'"_id":"{document_id}"' in exported_text for document_id in missing_ids)
        return [f"{lost_count} confirmed writes that another region held are lost"] if lost_count else []


run_reproduction(reproduce)
