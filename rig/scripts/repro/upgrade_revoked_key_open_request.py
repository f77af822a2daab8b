"""A revoked write key still deletes a document, through a request whose header preceded the revocation (SC-05)."""

import http.client
import json
import shutil
import ssl
import time

from harness import IS_CONTROL, run_cli, run_reproduction, wait_until
from upgrade_support import Deployment

DELAY_SECONDS = 45

# The body must arrive at 64 kB/s, or the gateway ends the request after http.transfer_timeout.
PADDING_BYTES_PER_SECOND = 70_000


def reproduce() -> list[str]:
    with Deployment() as deployment:
        first_directory = deployment.directory / "east-1"
        run_cli("init", "--dir", first_directory)
        for node in deployment.node_names[1:]:
            shutil.copytree(first_directory, deployment.directory / node, dirs_exist_ok=True)
        tls_context = ssl.create_default_context(cafile=first_directory / "ca.crt")

        def open_connection() -> http.client.HTTPSConnection:
            port = deployment.get_port("east-1") + 1
            return http.client.HTTPSConnection(deployment.host, port, context=tls_context, timeout=60)

        def create_headers(role: str) -> dict[str, str]:
            key = (first_directory / f"secrets/{role}.api-key").read_text().strip()
            return {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}

        def get_status(role: str, method: str, path: str, body: str | None = None) -> int:
            connection = open_connection()
            try:
                connection.request(method, path, body, create_headers(role))
                return connection.getresponse().status
            except OSError:
                return 0
            finally:
                connection.close()

        deployment.start_nodes()
        wait_until(lambda: 200 <= get_status("admin", "POST", "/_bootstrap") < 500, 240)
        health_path = "/_cluster/health?wait_for_status=green&timeout=2s"
        if not wait_until(lambda: get_status("admin", "GET", health_path) == 200, 240):
            raise RuntimeError(f"not green; exit codes {deployment.get_exit_codes()}")
        get_status("admin", "PUT", "/listings")
        if get_status("write", "PUT", "/listings/_doc/1?refresh=true", "{}") != 201:
            raise RuntimeError("the write key cannot create document 1")

        bulk_connection = open_connection()
        bulk_connection.putrequest("POST", "/listings/_bulk")
        for name, value in {**create_headers("write"), "Transfer-Encoding": "chunked"}.items():
            bulk_connection.putheader(name, value)
        if not IS_CONTROL:
            bulk_connection.endheaders()
            time.sleep(1)

        key_file = first_directory / "api-keys.txt"
        lines = key_file.read_text().splitlines(keepends=True)
        key_file.write_text("".join(line for line in lines if not line.startswith("write ")))
        revocation_time = time.monotonic()
        if not wait_until(lambda: get_status("write", "GET", "/") == 401, 15):
            return ["the revoked key is still accepted on a new connection after 15 s"]

        def send_chunk(chunk: bytes) -> None:
            bulk_connection.send(b"%x\r\n%s\r\n" % (len(chunk), chunk))

        try:
            if IS_CONTROL:
                bulk_connection.endheaders()
            for _ in range(0 if IS_CONTROL else DELAY_SECONDS):
                send_chunk(b"\n" * PADDING_BYTES_PER_SECOND)
                time.sleep(1)
            send_chunk(json.dumps({"delete": {"_id": "1"}}).encode() + b"\n")
            send_chunk(b"")
            bulk_status = bulk_connection.getresponse().status
        except (OSError, http.client.HTTPException):
            bulk_status = 0
        elapsed_seconds = time.monotonic() - revocation_time

        get_status("admin", "POST", "/_refresh")
        if get_status("admin", "GET", "/listings/_doc/1") == 404:
            return [
                f"{elapsed_seconds:.0f} s after its key was revoked, a bulk got {bulk_status} and deleted document 1"
            ]
        return []


run_reproduction(reproduce)
