#!/usr/bin/env python3
"""OP-22, a remainder of 1444: TidemarkNoLeader fires beside a leader at Prometheus's default scrape_interval of 1m.

Prometheus starts with the shipped alerts while home's scraped gateway is down. PROMETHEUS names the program.
Expected: TidemarkRegionNotScraped, and no TidemarkNoLeader. --control uses a scrape_interval of 10s.
"""

import json
import os
import socket
import subprocess

from clients_feed_support import create_cluster
from harness import IS_CONTROL, PROJECT_DIRECTORY, run_reproduction, send_request, wait_until


def select_port() -> int:
    if "TIDEMARK_BASE_PORT" in os.environ:
        return int(os.environ["TIDEMARK_BASE_PORT"]) + 900
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def list_firing_alerts(address: str) -> set[str]:
    response = send_request("GET", f"http://{address}/api/v1/alerts")
    alerts = response.body["data"]["alerts"] if response.status == 200 else []
    return {alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"}


def reproduce() -> list[str]:
    with create_cluster("--regions", 2) as cluster:
        scraped_urls, other_url = [cluster.get_url(), cluster.get_url("us-west")], cluster.get_url(gateway_index=1)
        send_request("PUT", f"{other_url}/listings", {})
        cluster.run_local("kill", send_request("GET", scraped_urls[0]).body["name"])
        job = {"job_name": "tidemark", "http_sd_configs": [{"url": f"{url}/_metrics/targets"} for url in scraped_urls]}
        config = {
            "global": {"evaluation_interval": "10s", "scrape_interval": "10s" if IS_CONTROL else "1m"},
            "rule_files": [str(PROJECT_DIRECTORY / "examples/prometheus/alerts.yml")],
            "scrape_configs": [job],
        }
        config_path, address = cluster.directory / "prometheus.yml", f"127.0.0.1:{select_port()}"
        config_path.write_text(json.dumps(config))
        command = [os.environ.get("PROMETHEUS", "prometheus"), "--config.file", config_path]
        command += ["--web.listen-address", address, "--storage.tsdb.path", cluster.directory / "prometheus"]
        prometheus = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            if not wait_until(lambda: send_request("GET", f"http://{address}/api/v1/query?query=up").status == 200, 30):
                raise RuntimeError("Prometheus does not answer within 30 s")
            # Before the first scrape, TidemarkRegionNotScraped can fire without a region.
            wait_until(lambda: "TidemarkNoLeader" in list_firing_alerts(address), 70 if IS_CONTROL else 130, 1)
            alert_names = list_firing_alerts(address)
        finally:
            prometheus.terminate()
            prometheus.wait()
        status = send_request("PUT", f"{other_url}/listings/_doc/1", {}).status
    if status != 201:
        raise RuntimeError(f"expected status 201 for a write, got {status}")
    return [f"{sorted(alert_names)} fire, although home saves writes"] if "TidemarkNoLeader" in alert_names else []


if __name__ == "__main__":
    run_reproduction(reproduce)
