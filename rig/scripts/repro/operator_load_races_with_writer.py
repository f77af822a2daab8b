"""OP-05, BR-04: `load` of an export hides a write that home confirms between the check of an index and its replacement.

A proxy saves that write when it sees the request that deletes the index, or moves its alias. With --control it saves none.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from operator_support import (
    create_backup,
    create_index,
    read_sources,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)

NAMES_BY_REQUEST = {"DELETE /recreated": "recreated", "POST /_aliases": "listings"}


def start_proxy(url: str) -> ThreadingHTTPServer:
    class ProxyHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            name = NAMES_BY_REQUEST.get(f"{self.command} {self.path.partition('?')[0]}")
            if name and not IS_CONTROL:
                write_bulk(url, name, {"raced": {"status": "sold"}})
            response = send_request(self.command, url + self.path, body or None)
            content = json.dumps(response.body).encode()
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return proxy


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "recreated")
        create_index(url, "listings_v1", aliases={"listings": {}})
        backup_directory = create_backup(cluster)
        require_success("DELETE", f"{url}/recreated")
        require_success("DELETE", f"{url}/listings_v1/_alias/listings")
        create_index(url, "recreated")
        create_index(url, "listings_v2", aliases={"listings": {}})
        for name in NAMES_BY_REQUEST.values():
            write_bulk(url, name, {"exported": {"status": "available"}})
        refresh_region(url)

        restore_home(cluster, backup_directory, "--skip-exports")
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        for name in NAMES_BY_REQUEST.values():
            run_export(url, backup_directory, name, cluster.directory / f"{name}.ndjson").check_returncode()
        run_reseed(url)

        violations = []
        proxy_url = f"http://127.0.0.1:{start_proxy(url).server_port}"
        expected = (0, ["exported"]) if IS_CONTROL else (1, ["raced"])
        for name in NAMES_BY_REQUEST.values():
            exit_code = run_load(proxy_url, name, cluster.directory / f"{name}.ndjson").returncode
            refresh_region(url)
            if (result := (exit_code, list(read_sources(url, name)))) != expected:
                violations.append(f"[{name}]: the exit code and the ids are {result}, expected {expected}")
        return violations


run_reproduction(reproduce)
