"""Helpers of the logdelay_* reproduction scripts: slow and hanging disks through LD_PRELOAD. They need gcc."""

import os
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from typing import Iterator

from history_support import Sample

NODES = ["us-east-1", "us-east-2", "us-east-3"]
RUNNING, HANGS_AT_NEXT_STORE_READ, HANGING, STORE_READS_HANG, STORE_WRITES_HANG, TABLE_WRITES_HANG = range(6)

LIBRARY_SOURCE = r"""
extern void *dlsym(void *, const char *), *mmap(void *, long, int, int, int, long);
extern char *getenv(const char *), *strstr(const char *, const char *);
extern long syscall(long, ...), readlink(const char *, char *, long);
extern int sprintf(char *, const char *, ...), usleep(unsigned);
#include <sys/syscall.h>

static volatile struct { long sync_delay_micros, state; } *disks;

__attribute__((constructor)) static void map_table(void) {
    int descriptor = syscall(SYS_openat, -100, getenv("DISK_DELAY_TABLE"), 2);
    if (descriptor >= 0) disks = mmap(0, 4096, 3, 1, descriptor, 0);
}

static void delay_operation(int descriptor, char kind) {
    char link[32], path[512] = {0}, *node;
    if (!disks || !disks[0].state) return;
    sprintf(link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, sizeof path - 1);
    if (!(node = strstr(path, "/data/us-east-"))) return;
    int number = node[14] - '0';
    if (kind == 'r' && disks[number].state == 1 && strstr(path, "/log/store/")) disks[number].state = 2;
    while (disks[number].state == 2) usleep(5000);
    while (disks[number].state == 3 && kind == 'r' && strstr(path, "/log/store/")) usleep(5000);
    while (disks[number].state == 4 && kind != 'r' && strstr(path, "/log/store/")) usleep(5000);
    while (disks[number].state == 5 && kind != 'r' && strstr(path, ".sst")) usleep(5000);
    if (kind == 's' && disks[number].sync_delay_micros) usleep(disks[number].sync_delay_micros);
}

#define WRAP(name, kind) long name(long a, long b, long c, long d) { \
    static long (*original)(long, long, long, long); \
    if (!original) original = dlsym((void *) -1, #name); \
    delay_operation(a, kind); \
    return original(a, b, c, d); }
WRAP(read, 'r') WRAP(pread, 'r') WRAP(pread64, 'r') WRAP(write, 'w') WRAP(pwrite, 'w') WRAP(pwrite64, 'w')
WRAP(fsync, 's') WRAP(fdatasync, 's')
"""


class DiskDelays:
    """The delays in the data directories of the home nodes that start inside enable_disk_delays."""

    def __init__(self, table_descriptor: int) -> None:
        self.table_descriptor = table_descriptor

    def write_field(self, node: str, offset: int, value: int) -> None:
        os.pwrite(self.table_descriptor, struct.pack("q", value), 16 * int(node[-1]) + offset)
        os.pwrite(self.table_descriptor, struct.pack("q", 1), 8)  # Entry 0 enables the library.

    def set_sync_delay(self, node: str, delay_seconds: float) -> None:
        self.write_field(node, 0, int(delay_seconds * 1_000_000))

    def set_state(self, node: str, state: int) -> None:
        """In the state HANGING, every read, write and sync in the data directory of node blocks."""
        self.write_field(node, 8, state)


@contextmanager
def enable_disk_delays() -> Iterator[DiskDelays]:
    with tempfile.TemporaryDirectory(prefix="disk-delays-") as directory, open(f"{directory}/table", "w+b") as table:
        table.truncate(4096)
        library = f"{directory}/disk_delays.so"
        command = ["gcc", "-O1", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        os.environ.update(LD_PRELOAD=library, DISK_DELAY_TABLE=table.name)
        try:
            yield DiskDelays(table.fileno())
        finally:
            del os.environ["LD_PRELOAD"], os.environ["DISK_DELAY_TABLE"]


def check_writes(samples: list[Sample]) -> list[str]:
    """Returns a violation if any write in samples has failed."""
    ends = sorted([samples[-1].start, *(sample.end for sample in samples if sample.response.status in (200, 201))])
    outage_seconds = max(later - earlier for earlier, later in zip(ends, ends[1:]))
    statuses = [sample.response.status for sample in samples if sample.response.status not in (200, 201)]
    summary = f"no write was saved for {outage_seconds:.1f} s; {len(statuses)} of {len(samples)} failed {set(statuses)}"
    print(summary)
    return [summary] if statuses else []
