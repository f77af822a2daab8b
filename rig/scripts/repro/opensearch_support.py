"""Starts a scratch node of OpenSearch."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

from harness import send_request, wait_until

NOBODY_USER_ID = 65534


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def start_opensearch() -> Iterator[str]:
    """Yields the URL of one node. OPENSEARCH_PORTS can fix its HTTP and transport ports, separated by a space."""
    if "OPENSEARCH_URL" in os.environ:
        yield os.environ["OPENSEARCH_URL"]
        return
    prefix = Path(os.environ["TIDEMARK_OPENSEARCH_HOME"])
    installation = prefix / "libexec/opensearch"
    http_port, transport_port = os.environ.get("OPENSEARCH_PORTS", f"{find_free_port()} {find_free_port()}").split()
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(installation / "config", f"{directory}/config")
        Path(directory, "config/opensearch.yml").write_text(
            f"discovery.type: single-node\nnetwork.host: 127.0.0.1\nhttp.port: {http_port}\n"
            f"transport.port: {transport_port}\npath.data: {directory}/data\npath.logs: {directory}/logs\n"
            "cluster.routing.allocation.disk.threshold_enabled: false\n"
        )
        user_id = NOBODY_USER_ID if os.getuid() == 0 else None  # OpenSearch does not run as root.
        if user_id:
            subprocess.run(["chown", "-R", str(user_id), directory], check=True)
        environment = {
            **os.environ,
            "OPENSEARCH_JAVA_HOME": str(prefix / "lib/jvm"),
            "OPENSEARCH_PATH_CONF": f"{directory}/config",
            "OPENSEARCH_TMPDIR": directory,
            "TMPDIR": directory,
            "OPENSEARCH_JAVA_OPTS": "-Xms512m -Xmx512m -XX:TieredStopAtLevel=1",
        }
        process = subprocess.Popen(
            [installation / "bin/opensearch"],
            env=environment,
            user=user_id,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            url = f"http://127.0.0.1:{http_port}"
            if not wait_until(lambda: send_request("GET", url).status == 200, 180, 1):
                raise RuntimeError(f"OpenSearch did not answer at {url} within 180 s")
            yield url
        finally:
            process.kill()
            process.wait()
