#!/usr/bin/env python3
"""CF-12: after SIGTERM to its process group, a consumer of `changes --exec` applies its page after a later one.

The consumer handles SIGTERM by finishing its page, which has the listing. flock(1) holds the lock alone (`--close`), and
ends at that signal. The listing is deleted, and the command starts again once it has exited. Expected: the second run
waits for the first consumer, and the copy ends without the listing. Got: the first consumer restores the listing.
--control sends SIGTERM to the command alone.
"""

import os
import shlex
import signal
import subprocess
import sys

from clients_feed_support import apply_changes, build_changes_command, create_cluster, parse_lines
from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from writes_support import require_success

# The first run's sink is slow: it commits once the file `commit` exists.
CONSUMER = """
import pathlib, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
directory, page = pathlib.Path(sys.argv[1]), sys.stdin.buffer.read()
is_first = not (directory / "started").exists()
(directory / "started").touch()
deadline = time.monotonic() + 60
while is_first and not (directory / "commit").exists() and time.monotonic() < deadline:
    time.sleep(0.1)
with open(directory / "applied", "ab") as output:
    output.write(page)
if is_first:
    (directory / "finished").touch()
"""


def reproduce() -> list[str]:
    with create_cluster("--regions", 1) as cluster:
        url, directory = cluster.get_url(), cluster.directory
        require_success(send_request("PUT", f"{url}/listings", {}))
        require_success(send_request("PUT", f"{url}/listings/_doc/1?refresh=true", {"state": "open"}))
        consumer = shlex.join([sys.executable, "-c", CONSUMER, str(directory)])
        command = build_changes_command(
            url, "listings", "--from-start", "--no-follow", "--cursor-file", directory / "cursor", "--exec", consumer
        )
        first_run = subprocess.Popen(command, start_new_session=True)
        if not wait_until((directory / "started").exists, 60):
            raise RuntimeError("the consumer did not start")
        (os.kill if IS_CONTROL else os.killpg)(first_run.pid, signal.SIGTERM)
        first_run.wait(30)
        require_success(send_request("DELETE", f"{url}/listings/_doc/1?refresh=true"))

        second_run = subprocess.Popen(command)
        wait_until(lambda: second_run.poll() is not None, 20)
        (directory / "commit").touch()
        if second_run.wait(60) != 0 or not wait_until((directory / "finished").exists, 30):
            raise RuntimeError(f"the second run exited with {second_run.returncode}, or the first consumer failed")
        subprocess.run(command, check=True, timeout=60)
        changes = parse_lines((directory / "applied").read_bytes())
    print(f"applied: {[change['op'] for change in changes]}")
    copy: dict[str, dict] = {}
    apply_changes(copy, changes)
    return [f"the copy keeps the deleted listing: {copy}"] if copy else []


run_reproduction(reproduce)
