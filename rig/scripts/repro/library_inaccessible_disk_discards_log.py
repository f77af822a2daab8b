"""A log node that cannot access its directory for two seconds declares its intact log corrupt, and leaves the group.

Promises FT-07, FT-20 and WR-01. The permissions of the `log` directories are removed for 5 s, as by a mistaken chmod or
chown, and then restored. No file is changed. Expected: writes resume, at the latest after a restart of all nodes.
With --two-nodes, only the two followers are affected. With --control, the permissions do not change.
As root, the script needs setpriv, with which it gives up the capabilities that override file permissions.
"""

import os
import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import (
    LOG_NODES,
    create_index,
    describe_response,
    find_log_lines,
    is_saved,
    log_step,
    require_condition,
    run_command,
    send_bulk,
    start_nodes,
    wait_for_saved_write,
)

FAULT_SECONDS = 5
WRITE_TIMEOUT_SECONDS = 20


def reproduce() -> list[str]:
    # The small memtable makes the store flush early, as that of any cluster does after some time.
    with Cluster("--regions", 1, "--set", "store.memory=32mb") as cluster:
        url = cluster.get_url()
        create_index(url)
        for offset in range(0, 8000, 1000):
            require_condition(
                len(send_bulk(url, range(offset, offset + 1000))) == 1000, f"the bulk at offset={offset} is saved"
            )
        leader = cluster.get_leader()
        directories = [
            cluster.directory / f"data/{node}/log"
            for node in LOG_NODES
            if node != leader or "--two-nodes" not in sys.argv
        ]
        has_flushed = wait_until(lambda: all(any(path.glob("store/*/*.sst")) for path in directories), 30)
        require_condition(has_flushed, "every store has a table file")
        time.sleep(2)

        run_command("chmod", "755" if IS_CONTROL else "000", *directories)
        try:
            deadline = time.monotonic() + FAULT_SECONDS
            while time.monotonic() < deadline:
                send_bulk(url, range(1000), timeout=1)
        finally:
            run_command("chmod", "755", *directories)
        failure_counts = [len(find_log_lines(cluster, node, "failed, and is reopened")) for node in LOG_NODES]
        log_step(f"the permissions are restored; log failures by node: {failure_counts}")

        response = wait_for_saved_write(url, WRITE_TIMEOUT_SECONDS)
        if is_saved(response):
            return []
        violations = [
            f"no write was saved for {WRITE_TIMEOUT_SECONDS} s after the fault ended: {describe_response(response)}"
        ]
        for node in LOG_NODES:
            log_step(f"{node}: {[line[25:] for line in find_log_lines(cluster, node, 'will discard its data')[-1:]]}")
            cluster.run_local("kill", node, check=False)
        start_nodes(cluster, LOG_NODES)
        response = wait_for_saved_write(url, WRITE_TIMEOUT_SECONDS)
        if not is_saved(response):
            violations.append(f"no write was saved after a restart of all nodes: {describe_response(response)}")
        return violations


if os.geteuid() == 0 and "--capabilities-dropped" not in sys.argv:
    capabilities = "-dac_override,-dac_read_search"
    os.execvp(
        "setpriv",
        [
            "setpriv",
            f"--bounding-set={capabilities}",
            f"--inh-caps={capabilities}",
            sys.executable,
            *sys.argv,
            "--capabilities-dropped",
        ],
    )
run_reproduction(reproduce)
