"""FT-07, journal/internals/log-nodes.md: an emptied log node never rejoins if the leader's appender for it fails once.

The leader's open of the first segment that it sends to that node takes a few seconds. Writes meanwhile exceed
raft.max_retention_bytes, so the segment is purged, and the appender gets an exception.
Expected: the node copies a checkpoint, and health turns green. Needs gcc. With --control, the open is not delayed.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import (
    LOG_NODES,
    create_index,
    delete_ack_marker,
    find_log_lines,
    get_health,
    require_condition,
    send_bulk,
    wait_for_green,
)

REJOIN_TIMEOUT_SECONDS = 60
UP_OPTIONS = ["--regions", 1, "--set", "raft.retention_bytes=16mb", "--set", "raft.max_retention_bytes=16mb"]
LIBRARY_SOURCE = r"""
extern char *getenv(const char *), *strstr(const char *, const char *);
extern int access(const char *, int), openat(int, const char *, int, int), usleep(unsigned);

int open64(const char *path, int flags, int mode) {
    while (strstr(path, "/log_0-") && access(getenv("OPEN_DELAY_FLAG"), 0) == 0) usleep(5000);
    return openat(-100, path, flags, mode);
}

int open(const char *path, int flags, int mode) { return open64(path, flags, mode); }
"""


def write_megabytes(url: str, megabyte_count: int) -> None:
    for _ in range(4 * megabyte_count):
        require_condition(len(send_bulk(url, range(10), padding_bytes=25_000)) == 10, "a bulk is saved")


def reproduce() -> list[str]:
    with tempfile.TemporaryDirectory(prefix="open-delay-") as directory:
        library, flag_file = f"{directory}/open_delay.so", Path(directory, "flag")
        command = ["gcc", "-O1", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        os.environ.update(LD_PRELOAD=library, OPEN_DELAY_FLAG=str(flag_file))
        with Cluster(*UP_OPTIONS) as cluster:
            return rejoin_emptied_node(cluster, flag_file)


def rejoin_emptied_node(cluster: Cluster, flag_file: Path) -> list[str]:
    create_index(cluster.get_url(), replica_count=2)
    write_megabytes(cluster.get_url(), 10)
    leader = require_condition(cluster.get_leader(), "a node leads")
    url = cluster.get_url(gateway_index=int(leader == LOG_NODES[1]))
    emptied_node = LOG_NODES[1] if leader == LOG_NODES[2] else LOG_NODES[2]
    (first_segment,) = (cluster.directory / "data" / leader).rglob("log_0-*")
    cluster.run_local("kill", emptied_node)
    shutil.rmtree(cluster.directory / "data" / emptied_node)
    delete_ack_marker(cluster, emptied_node)
    if not IS_CONTROL:
        flag_file.touch()
    start_command = [cluster.cli, "local", "start", emptied_node, "--dir", cluster.directory]
    with subprocess.Popen(start_command, stdout=subprocess.DEVNULL):
        is_joining = wait_until(lambda: find_log_lines(cluster, leader, "changing the members"), 60, 0.05)
        require_condition(is_joining, "the admission starts")
        write_megabytes(url, 12)
        require_condition(wait_until(lambda: not first_segment.exists(), 20, 0.05), "the first segment is purged")
        flag_file.unlink(missing_ok=True)
    is_green = wait_for_green(url, REJOIN_TIMEOUT_SECONDS)
    for line in find_log_lines(cluster, leader, "changing the members|(WARN|ERROR).*Appender")[:8]:
        print(line[:300])
    return [] if is_green else [f"not green after {REJOIN_TIMEOUT_SECONDS} s: {get_health(url)['problems']}"]


run_reproduction(reproduce)
