"""FT-07, FT-20: after one failed deletion at the opening of its log, a log node never rejoins.

One of three log nodes is dead. Another restarts, and its deletion of `link_to_log_inprogress_N` fails once with EIO.
Expected: it reopens its log a second later, and writes resume. Needs gcc. With --control, no call fails.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from library_support import (
    create_index,
    describe_response,
    find_log_lines,
    is_saved,
    require_condition,
    wait_for_saved_write,
)

WRITE_TIMEOUT_SECONDS = 40
LIBRARY_SOURCE = r"""
extern char *getenv(const char *), *strstr(const char *, const char *);
extern int *__errno_location(void), unlinkat(int, const char *, int);

int unlink(const char *path) {
    if (strstr(path, "/link_to_") && unlinkat(-100, getenv("UNLINK_ERROR_FLAG"), 0) == 0) {
        *__errno_location() = 5;
        return -1;
    }
    return unlinkat(-100, path, 0);
}
"""


def reproduce() -> list[str]:
    with tempfile.TemporaryDirectory(prefix="unlink-error-") as directory, Cluster("--regions", 1) as cluster:
        library, flag_file = f"{directory}/unlink_error.so", Path(directory, "flag")
        command = ["gcc", "-O1", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        url = cluster.get_url()
        create_index(url)
        cluster.run_local("kill", "us-east-3")
        cluster.run_local("kill", "us-east-1")
        if not IS_CONTROL:
            flag_file.touch()
        os.environ.update(LD_PRELOAD=library, UNLINK_ERROR_FLAG=str(flag_file))
        cluster.run_local("start", "us-east-1", check=False)
        del os.environ["LD_PRELOAD"], os.environ["UNLINK_ERROR_FLAG"]
        require_condition(wait_until(lambda: not flag_file.exists(), 30), "one unlink has failed")
        response = wait_for_saved_write(url, WRITE_TIMEOUT_SECONDS)
        for line in find_log_lines(cluster, "us-east-1", "is reopened")[:2]:
            print(line[:400])
        if is_saved(response):
            return []
        return [f"no write is saved {WRITE_TIMEOUT_SECONDS} s after one failed unlink: {describe_response(response)}"]


run_reproduction(reproduce)
