"""Helpers of the access tests: a `local up --secure` cluster, and an HTTPS client with one API key per role."""

import http.client
import json
import os
import ssl
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any

from harness import CLI, Cluster, Response, run_cli, wait_until


def create_secure_cluster(*up_options: Any) -> Cluster:
    first_port = os.environ.get("TIDEMARK_FIRST_PORT")
    return Cluster("--secure", *up_options, *(("--first-port", first_port) if first_port else ()))


class SecureClient:
    """Sends requests to one gateway. key_name names a file in secrets/; None sends no key."""

    def __init__(self, directory: Path, url: str, key_name: str | None) -> None:
        self.directory, self.url = directory, url
        self.api_key = key_name and (directory / f"secrets/{key_name}.api-key").read_text().strip()
        self.context = ssl.create_default_context(cafile=directory / "ca.crt")

    def send_request(
        self, method: str, path: str, body: Any = None, timeout: float = 60, headers: dict | None = None
    ) -> Response:
        if body is not None and not isinstance(body, bytes):
            body = (body if isinstance(body, str) else json.dumps(body)).encode()
        all_headers = {"Content-Type": "application/json", **(headers or {})}
        if self.api_key:
            all_headers["Authorization"] = f"Bearer {self.api_key}"
        address = urllib.parse.urlsplit(self.url).netloc
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=self.context)
        try:
            connection.request(method, path, body, all_headers)
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error), {})
        finally:
            connection.close()
        response_headers = {name.lower(): value for name, value in response.getheaders()}
        try:
            return Response(response.status, json.loads(text), response_headers)
        except ValueError:
            return Response(response.status, text, response_headers)

    def require_success(self, method: str, path: str, body: Any = None, timeout: float = 60) -> Any:
        """Returns the body of the response, or raises RuntimeError unless its status is 2xx."""
        response = self.send_request(method, path, body, timeout)
        if not 200 <= response.status < 300:
            raise RuntimeError(
                f"{method} {path}: expected status 2xx, got {response.status}: {str(response.body)[:400]}"
            )
        return response.body

    def run_command(self, *arguments: Any, timeout: float = 180) -> subprocess.CompletedProcess:
        """Runs `tidemark ARGUMENTS --url URL` with this client's key. The output is bytes."""
        environment = {
            **os.environ,
            "TIDEMARK_API_KEY": self.api_key or "",
            "TIDEMARK_CA_CERT": str(self.directory / "ca.crt"),
        }
        command = [CLI, *map(str, arguments), "--url", self.url]
        return subprocess.run(command, capture_output=True, timeout=timeout, env=environment, stdin=subprocess.DEVNULL)

    def wait_for_generation(self, index: str, generation: int, timeout: float = 90) -> None:
        def is_served() -> bool:
            response = self.send_request("GET", f"/{index}/_count")
            return response.status == 200 and response.body["_replication"]["generation"] >= generation

        if not wait_until(is_served, timeout):
            raise RuntimeError(f"{self.url} does not serve generation {generation} of [{index}] within {timeout} s")


def create_client(
    cluster: Cluster, key_name: str | None, region: str = "us-east", gateway_index: int = 0
) -> SecureClient:
    return SecureClient(cluster.directory, cluster.get_url(region, gateway_index), key_name)


def add_key(cluster: Cluster, key_name: str, role: str) -> SecureClient:
    run_cli("init", "--dir", cluster.directory, "--add-key", f"{key_name}={role}")
    client = create_client(cluster, key_name)
    if not wait_until(lambda: client.send_request("GET", "/").status == 200, 10):
        raise RuntimeError(f"the gateway does not accept the key [{key_name}] within 10 s")
    return client


def revoke_key(directory: Path, key_name: str) -> None:
    """Deletes the key's line from api-keys.txt, by an atomic rename."""
    key_file = directory / "api-keys.txt"
    lines = [line for line in key_file.read_text().splitlines(True) if not line.startswith(f"{key_name} ")]
    temporary_file = key_file.with_suffix(".new")
    temporary_file.write_text("".join(lines))
    temporary_file.replace(key_file)
