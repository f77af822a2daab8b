"""OP-04: a region that has not reached an emptied home meets `min_watermark` with the history that home has lost.

With --control home keeps its disks. With --ahead-of-clock, the lost history has a re-seed after its jump to the wall
clock, and with --restore also a restore. With --clock-set-back, it has the positions of a clock in the year 2096.
With --epoch, the min_watermark is the write's header, which names its epoch.
"""

import shutil
import sys

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    LOG_NODES,
    bootstrap_home,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    restore_home,
    resume_writes,
    run_reseed,
    start_nodes,
    wait_for_leader,
    wait_for_mismatch,
    write_bulk,
)

FUTURE_SEQ_NO = 4_000_000_000_000_000


def restart_home(cluster: Cluster, emptied_nodes: list[str]) -> None:
    kill_nodes(cluster, LOG_NODES)
    for node in emptied_nodes:
        shutil.rmtree(cluster.directory / "data" / node)
    start_nodes(cluster, LOG_NODES)
    bootstrap_home(cluster.get_url(), first_history=False)
    wait_for_leader(cluster.get_url())


def reproduce() -> list[str]:
    settings = ["--set", f"log.first_seq_no={FUTURE_SEQ_NO}"] if "--clock-set-back" in sys.argv else []
    with Cluster("--regions", 2, *settings) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        create_index(url, "listings")
        write_bulk(url, "listings", {f"listing-{number}": {"price": number} for number in range(100)})
        refresh_region(region_url)
        if "--ahead-of-clock" in sys.argv or "--restore" in sys.argv:
            restart_home(cluster, LOG_NODES)
            create_index(url, "listings")
            resume_writes(url)
            write_bulk(url, "listings", {"second": {"price": 1}})
            wait_for_mismatch(url, "us-west")
            run_reseed(url)
        if "--restore" in sys.argv:
            backup_directory = create_backup(cluster)
            restore_home(cluster, backup_directory, "--skip-exports")
            write_bulk(url, "listings", {"third": {"price": 1}})
            refresh_region(region_url)
        config_file = cluster.directory / "cluster.yaml"
        config_file.write_text(config_file.read_text().replace(str(FUTURE_SEQ_NO), "1"))
        cluster.run_local("cut", "us-west")
        restart_home(cluster, [] if IS_CONTROL else LOG_NODES)
        if not IS_CONTROL:
            create_index(url, "listings")
            resume_writes(url)
        write = send_request("PUT", f"{url}/listings/_doc/new", {"price": 1})
        value = write.headers["x-tidemark-min-watermark"] if "--epoch" in sys.argv else write.body["_seq_no"]
        status = send_request("GET", f"{region_url}/listings/_doc/new?min_watermark={value}").status
        return (
            [f"a get with the min_watermark {value} of its write got {status}, expected 412"] if status != 412 else []
        )


run_reproduction(reproduce)
