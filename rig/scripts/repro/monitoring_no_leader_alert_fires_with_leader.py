"""OP-22: the shipped alert TidemarkNoLeader must not fire while a log node leads and writes are saved.

Prometheus runs examples/prometheus with the address of one gateway, as that file's comment allows. That gateway's node is
killed. PROMETHEUS names the program, which defaults to `prometheus`. --control kills another node.
"""

import os
import shutil
import socket
import subprocess

from harness import IS_CONTROL, PROJECT_DIRECTORY, run_reproduction, send_request, wait_until
from shop_support import create_cluster, require_condition, require_success


def choose_port() -> int:
    if "TIDEMARK_BASE_PORT" in os.environ:
        return int(os.environ["TIDEMARK_BASE_PORT"]) + 900
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def reproduce() -> list[str]:
    with create_cluster("--regions", 1) as cluster:
        scraped_url, other_url = cluster.get_url(gateway_index=0), cluster.get_url(gateway_index=1)
        require_success("PUT", f"{other_url}/listings", {})
        scraped_node = require_success("GET", scraped_url)["name"]
        directory = shutil.copytree(PROJECT_DIRECTORY / "examples/prometheus", cluster.directory / "prometheus")
        config_path = directory / "prometheus.yml"
        config_path.write_text(
            config_path.read_text().replace("http://127.0.0.1:9200", scraped_url).replace(": 10s", ": 2s")
        )
        address = f"127.0.0.1:{choose_port()}"
        command = [
            os.environ.get("PROMETHEUS", "prometheus"),
            "--config.file",
            config_path,
            "--web.listen-address",
            address,
        ]
        command += ["--storage.tsdb.path", directory / "data"]
        prometheus = subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL)

        def has_series(expression: str) -> bool:
            response = send_request("GET", f"http://{address}/api/v1/query?query={expression}")
            return response.status == 200 and bool(response.body["data"]["result"])

        try:
            require_condition(lambda: has_series("tidemark_home_leader==1"), 40, "the first scrape of the leader")
            cluster.run_local("kill", "us-east-1" if IS_CONTROL else scraped_node)
            if not wait_until(lambda: has_series('ALERTS{alertname="TidemarkNoLeader",alertstate="firing"}'), 45, 1):
                return []
            require_success("PUT", f"{other_url}/listings/_doc/1", {})
            return [
                f"TidemarkNoLeader fires, although [{cluster.get_leader(gateway_index=1)}] leads and has saved a write"
            ]
        finally:
            prometheus.terminate()
            prometheus.wait()


run_reproduction(reproduce)
