"""Helpers of the raftsync_* reproduction scripts: read errors and slow syncs through LD_PRELOAD. They need gcc."""

import os
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

MAX_RULE_COUNT = 100
RULE_FORMAT = "5q"
END_OF_FILE = 1 << 62

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct rule { long device, inode, start_offset, end_offset, sync_delay_micros; };
static volatile struct { long rule_count; struct rule rules[100]; } *table;

__attribute__((constructor)) static void map_table(void) {
    int descriptor = open(getenv("DISK_FAULT_TABLE"), O_RDONLY);
    if (descriptor < 0) return;
    table = mmap(NULL, sizeof *table, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

/* Returns the length of the readable prefix, or -1 with EIO. An offset of -1 means the file position. */
static ssize_t limit_read(int descriptor, size_t length, long offset) {
    struct stat status;
    if (!table || !table->rule_count || fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return length;
    for (int i = 0; i < table->rule_count; i++) {
        struct rule rule = table->rules[i];
        if (rule.device != status.st_dev || rule.inode != status.st_ino) continue;
        if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
        if (offset >= rule.end_offset || offset + (long) length <= rule.start_offset) continue;
        if (offset < rule.start_offset) return rule.start_offset - offset;
        errno = EIO;
        return -1;
    }
    return length;
}

static void delay_sync(int descriptor) {
    struct stat status;
    if (!table || !table->rule_count || fstat(descriptor, &status)) return;
    for (int i = 0; i < table->rule_count; i++)
        if (table->rules[i].device == status.st_dev && table->rules[i].sync_delay_micros) usleep(table->rules[i].sync_delay_micros);
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    ssize_t limit = limit_read(descriptor, length, -1);
    return limit < 0 ? -1 : syscall(SYS_read, descriptor, buffer, limit);
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t limit = limit_read(descriptor, length, offset);
    return limit < 0 ? -1 : syscall(SYS_pread64, descriptor, buffer, limit, offset);
}
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) { return pread64(descriptor, buffer, length, offset); }
int fdatasync(int descriptor) { delay_sync(descriptor); return syscall(SYS_fdatasync, descriptor); }
"""


class DiskFaults:
    """The fault rules of every process that starts inside enable_disk_faults."""

    def __init__(self, table_descriptor: int) -> None:
        self.table_descriptor = table_descriptor
        self.rule_count = 0
        self.open_files = []

    def add_rule(self, *fields: int) -> None:
        assert self.rule_count < MAX_RULE_COUNT, f"rule_count={self.rule_count}"
        os.pwrite(
            self.table_descriptor, struct.pack(RULE_FORMAT, *fields), 8 + self.rule_count * struct.calcsize(RULE_FORMAT)
        )
        self.set_rule_count(self.rule_count + 1)

    def set_rule_count(self, rule_count: int) -> None:
        self.rule_count = rule_count
        os.pwrite(self.table_descriptor, struct.pack("q", rule_count), 0)

    def fail_reads(self, path: Path, start_offset: int = 0, end_offset: int = END_OF_FILE) -> None:
        """Makes reads of path from start_offset up to end_offset fail with EIO."""
        self.open_files.append(path.open("rb"))  # Prevents reuse of the inode number after a deletion.
        status = os.fstat(self.open_files[-1].fileno())
        self.add_rule(status.st_dev, status.st_ino, start_offset, end_offset, 0)

    def delay_syncs(self, mount_point: Path, delay_seconds: float) -> None:
        """Delays each fdatasync on the file system at mount_point by delay_seconds."""
        self.add_rule(mount_point.stat().st_dev, 0, 0, 0, int(delay_seconds * 1_000_000))

    def clear_rules(self) -> None:
        self.set_rule_count(0)
        while self.open_files:
            self.open_files.pop().close()


@contextmanager
def enable_disk_faults() -> Iterator[DiskFaults]:
    with tempfile.TemporaryDirectory(prefix="disk-faults-") as directory, open(f"{directory}/table", "w+b") as table:
        table.truncate(4096)
        library = f"{directory}/disk_faults.so"
        subprocess.run(
            ["gcc", "-O1", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
            input=LIBRARY_SOURCE,
            text=True,
            check=True,
        )
        os.environ.update(LD_PRELOAD=library, DISK_FAULT_TABLE=table.name)
        try:
            yield DiskFaults(table.fileno())
        finally:
            del os.environ["LD_PRELOAD"], os.environ["DISK_FAULT_TABLE"]
