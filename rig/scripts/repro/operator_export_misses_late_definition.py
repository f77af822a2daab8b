"""OP-05: `export` omits the changes of definitions that the relays hold beyond a stalled read point.

Needs permission to mount a tmpfs of 32 MB, which holds the index directories of us-west. While it is full, a setting changes and
an alias is added. With --control it is not filled. A race: a failed replica is reopened every 16 s or sooner, which moves the point.
"""

import contextlib
import json
import os
import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    kill_nodes,
    refresh_region,
    require_success,
    run_export,
    start_nodes,
    wait_for_green,
    write_bulk,
)
from history_support import list_nodes


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster, contextlib.ExitStack() as cleanup:
        url, region_url, mount_point = cluster.get_url(), cluster.get_url("us-west"), cluster.directory / "disk"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mount_point], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", mount_point])
        nodes = list_nodes(cluster, "us-west", "index")
        kill_nodes(cluster, nodes)
        for node in nodes:
            shutil.move(cluster.directory / "data" / node / "index", mount_point / node)
            (cluster.directory / "data" / node / "index").symlink_to(mount_point / node)
        start_nodes(cluster, nodes)
        create_index(url, "listings", {"allow_recreate": "always"})
        write_bulk(url, "listings", {"sold": {"price": 1}})
        wait_for_green(region_url)
        refresh_region(region_url)
        backup_directory = create_backup(cluster)

        def is_stalled() -> bool:
            with contextlib.suppress(OSError), open(mount_point / "filler", "ab") as filler:
                filler.write(bytes(32 << 20))
            seq_no = write_bulk(url, "listings", {"probe": {"padding": os.urandom(100_000).hex()}})[0]["_seq_no"]
            path = f"listings/_count?min_watermark={seq_no}&freshness_timeout=5s"
            return send_request("GET", f"{region_url}/{path}").status == 412

        if not IS_CONTROL and not wait_until(is_stalled, 90):
            raise RuntimeError("the read point has not stalled within 90 s")
        require_success("PUT", f"{url}/listings/_settings", {"allow_recreate": False})
        require_success("PUT", f"{url}/listings/_alias/shop")
        write_bulk(url, "shop", {"sold": None})
        time.sleep(0.5)

        kill_nodes(cluster, LOG_NODES)
        if not IS_CONTROL and send_request("GET", f"{region_url}/listings/_doc/sold").status != 200:
            raise RuntimeError("the read point has passed the changes")
        export_file = cluster.directory / "listings.ndjson"
        run_export(region_url, backup_directory, "listings", export_file).check_returncode()
        index = json.loads(export_file.read_text().splitlines()[0])["_export"]["index"]
        actual, expected = (index["aliases"], index["settings"]["allow_recreate"]), (["shop"], "false")
        return (
            [] if actual == expected else [f"the file's aliases and allow_recreate are {actual}, expected {expected}"]
        )


run_reproduction(reproduce)
