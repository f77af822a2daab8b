"""Fails each kind of file operation at random in the directories of all log nodes, under writes and restarts.

Usage: logfaults_file_error_campaign.py [SEED [OPERATION...]]. Promises WR-01, FT-07 and FT-20. Needs gcc.
The errors change no byte on disk. Expected: no node discards its data, home turns green once the errors end, and every
saved write survives. A process that exits is started again, as by a supervisor. With --control, no operation fails.
"""

import os
import random
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Callable, Iterator

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from homelog_support import is_running
from library_support import LOG_NODES, INDEX, create_index, find_log_lines, log_step, send_bulk, wait_for_green

FUNCTIONS_BY_OPERATION = {
    "open": ["PATH(open)", "PATH(open64)"],
    "stat": ["PATH(stat)", "PATH(stat64)", "PATH(lstat64)", "PATH(access)", "PATH_AT(statx)", "PATH_AT(__xstat)"],
    "list": ["OPENDIR"],
    "read": ["DESCRIPTOR(read)", "DESCRIPTOR(pread)", "DESCRIPTOR(pread64)"],
    "write": ["DESCRIPTOR(write)", "DESCRIPTOR(pwrite)", "DESCRIPTOR(pwrite64)"],
    "sync": ["DESCRIPTOR(fsync)", "DESCRIPTOR(fdatasync)"],
    "rename": ["PATH(rename)", "PATH(link)", "PATH(mkdir)"],
    "delete": ["PATH(unlink)", "PATH(rmdir)", "DESCRIPTOR(ftruncate)", "DESCRIPTOR(ftruncate64)"],
}
OPERATIONS = list(FUNCTIONS_BY_OPERATION)
FAULT_SECONDS = 12
SETTINGS = ["store.memory=32mb", "raft.retention_bytes=1mb"]

LIBRARY_HEADER = r"""
extern void *dlsym(void *, const char *), *mmap(void *, long, int, int, int, long);
extern char *getenv(const char *), *strstr(const char *, const char *);
extern long syscall(long, ...), readlink(const char *, char *, long), getrandom(void *, long, int);
extern int *__errno_location(void), sprintf(char *, const char *, ...);
#include <sys/syscall.h>

static volatile long *failure_percents;

__attribute__((constructor)) static void map_table(void) {
    int descriptor = syscall(SYS_openat, -100, getenv("FILE_ERROR_TABLE"), 0);
    if (descriptor >= 0) failure_percents = mmap(0, 4096, 1, 1, descriptor, 0);
}

static int should_fail(int operation, const char *path, int descriptor) {
    char link[32], target[512] = {0};
    unsigned number;
    if (!failure_percents || !failure_percents[operation]) return 0;
    if (!path) {
        sprintf(link, "/proc/self/fd/%d", descriptor);
        readlink(link, target, sizeof target - 1);
        path = target;
    }
    if (!strstr(path, "/log/raft") && !strstr(path, "/log/store") && !strstr(path, "/log/channel")) return 0;
    getrandom(&number, sizeof number, 0);
    if (number % 100 >= failure_percents[operation]) return 0;
    *__errno_location() = 5;
    return 1;
}

#define WRAP(name, path, descriptor, failure) long name(long a, long b, long c, long d, long e) { \
    static long (*original)(long, long, long, long, long); \
    if (!original) original = dlsym((void *) -1, #name); \
    return should_fail(OPERATION, (const char *) path, descriptor) ? failure : original(a, b, c, d, e); }
#define PATH(name) WRAP(name, a, -1, -1)
#define PATH_AT(name) WRAP(name, b, -1, -1)
#define DESCRIPTOR(name) WRAP(name, 0, a, -1)
#define OPENDIR WRAP(opendir, a, -1, 0) WRAP(fdopendir, 0, a, 0)
"""


@contextmanager
def enable_file_errors() -> Iterator[Callable[[dict[str, int]], None]]:
    """Yields a function that sets the percentage of the calls of each operation that fail with EIO."""
    source = LIBRARY_HEADER + "".join(
        f"#undef OPERATION\n#define OPERATION {index}\n{' '.join(functions)}\n"
        for index, functions in enumerate(FUNCTIONS_BY_OPERATION.values())
    )
    with tempfile.TemporaryDirectory(prefix="file-errors-") as directory, open(f"{directory}/table", "w+b") as table:

        def set_failure_percents(percents: dict[str, int]) -> None:
            values = [0 if IS_CONTROL else percents.get(operation, 0) for operation in OPERATIONS]
            os.pwrite(table.fileno(), struct.pack(f"{len(values)}q", *values), 0)

        table.truncate(4096)
        library = f"{directory}/file_errors.so"
        command = ["gcc", "-O1", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=source, text=True, check=True)
        os.environ.update(LD_PRELOAD=library, FILE_ERROR_TABLE=table.name)
        try:
            yield set_failure_percents
        finally:
            del os.environ["LD_PRELOAD"], os.environ["FILE_ERROR_TABLE"]


def count_lost_writes(url: str, saved_ids: list[str]) -> int:
    """An update without a change is answered from the leader's store, and gets 404 if that lacks the document."""
    lost_count = 0
    for offset in range(0, len(saved_ids), 1000):
        body = "".join(
            f'{{"update":{{"_id":"{key}"}}}}\n{{"doc":{{"price":1}}}}\n' for key in saved_ids[offset : offset + 1000]
        )
        items = send_request("POST", f"{url}/{INDEX}/_bulk", body).body["items"]
        lost_count += sum(item["update"]["status"] != 200 for item in items)
    return lost_count


def reproduce() -> list[str]:
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    generator = random.Random(int(arguments[0]) if arguments else 1)
    options = [argument for setting in SETTINGS for argument in ("--set", setting)]
    with (
        enable_file_errors() as set_failure_percents,
        Cluster("--regions", 1, *options) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        url = cluster.get_url()
        create_index(url)
        saved_ids: list[str] = []
        bulk_count = 0
        for operation in arguments[1:] or OPERATIONS:
            failure_percent = generator.choice([2, 10, 40])
            killed_node = generator.choice(LOG_NODES)
            url = cluster.get_url(gateway_index=int(killed_node == LOG_NODES[1]))  # A gateway on another node
            cluster.run_local("kill", killed_node, check=False)
            restart = executor.submit(cluster.run_local, "start", killed_node, check=False)
            # The rare failed syncs make the running nodes reopen their files, which uses the other operations.
            set_failure_percents({"sync": 1, operation: failure_percent})
            deadline = time.monotonic() + FAULT_SECONDS
            while time.monotonic() < deadline:
                bulk_count += 1
                saved_ids += send_bulk(url, [f"{bulk_count}-{number}" for number in range(100)], timeout=1)
                time.sleep(0.05)
            set_failure_percents({})
            time.sleep(1)
            exited_nodes = [node for node in LOG_NODES if not is_running(cluster, node)]
            list(executor.map(lambda node: cluster.run_local("start", node, check=False), exited_nodes))
            restart.result()
            is_green = wait_for_green(url, 60)
            reopen_count = sum(len(find_log_lines(cluster, node, "failed, and is reopened")) for node in LOG_NODES)
            log_step(f"{operation} {failure_percent}%: {exited_nodes=}, {reopen_count=}, {len(saved_ids)} saved writes")
            violations = [line for node in LOG_NODES for line in find_log_lines(cluster, node, "will discard its data")]
            if not is_green:
                violations.append(f"home is not green 60 s after the errors of {operation=} have ended")
            if violations:
                return violations
        lost_count = count_lost_writes(url, saved_ids)
        return [f"home has lost {lost_count} of {len(saved_ids)} saved writes"] if lost_count else []


run_reproduction(reproduce)
