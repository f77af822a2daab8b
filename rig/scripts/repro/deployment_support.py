"""A secure cluster that is installed as in docs/deployment.md, with one installation for each node, and checked clients."""

import collections
import getpass
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import uuid
from pathlib import Path
from typing import Any

from harness import Response, wait_until
from operator_support import MAPPINGS, bootstrap_home, describe_result, log_step, run_parallel

JAVA_OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch"
REGIONS = ["east", "west", "north", "south"]


def get_host(node: str) -> str:
    region, number = node.split("-")
    return f"127.{1 + os.getpid() % 250}.{REGIONS.index(region)}.{number}"


def list_nodes(*regions: str) -> list[str]:
    return [f"{region}-{number}" for region in regions for number in (1, 2, 3)]


class SecureDeployment:
    """A context manager. Each `home` parameter is a built checkout that has its tarball in cli/target."""

    def __init__(self, home: Path, nodes: list[str], *init_options: str) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="tidemark-repro-"))
        self.config_directory = self.directory / "shop"
        self.cluster_id = f"repro-{uuid.uuid4().hex[:12]}"
        self.tool_home = home
        self.processes: dict[str, subprocess.Popen] = {}
        self.balanced_nodes: set[str] = set()
        hosts_by_region = collections.defaultdict(list)
        for node in nodes:
            hosts_by_region[node.split("-")[0]].append(get_host(node))
        regions = [f"--region={region}={','.join(hosts)}" for region, hosts in hosts_by_region.items()]
        self.api_key = ""
        self.ca_file = self.config_directory / "ca.crt"
        self.run_tool("init", "--dir", self.config_directory, "--cluster-id", self.cluster_id, *regions, *init_options)
        self.api_key = (self.config_directory / "secrets/admin.api-key").read_text().strip()
        self.set_client_ca(self.ca_file)

    def __enter__(self) -> "SecureDeployment":
        return self

    def __exit__(self, *_: Any) -> None:
        self.stop_nodes(list(self.processes), signal.SIGKILL)
        for node in self.processes:
            self.delete_ack_marker(node)
            shutil.rmtree(self.directory / node, ignore_errors=True)
        if os.environ.get("KEEP_CLUSTER"):
            print(f"kept the logs in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def delete_ack_marker(self, node: str) -> None:
        digest = hashlib.md5(f"{getpass.getuser()}\n{self.cluster_id}\n{node}".encode()).digest()
        shutil.rmtree(f"/dev/shm/tidemark-{uuid.UUID(bytes=digest, version=3)}", ignore_errors=True)

    def set_client_ca(self, ca_file: Path) -> None:
        self.ca_file = ca_file
        self.tls_context = ssl.create_default_context(cafile=ca_file)

    def run_tool(self, *arguments: Any, check: bool = True, timeout: float = 150) -> subprocess.CompletedProcess:
        environment = {"TIDEMARK_CA_CERT": str(self.ca_file), "TIDEMARK_API_KEY": self.api_key}
        result = subprocess.run(
            ["timeout", str(timeout), self.tool_home / "bin/tidemark", *map(str, arguments)],
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            env={**os.environ, **environment, "TIDEMARK_SKIP_BUILD": "1"},
        )
        result.stderr = re.sub(r".*MacAddressUtil.*\n", "", result.stderr)
        if arguments[0] != "init" or result.returncode:
            log_step(f"{arguments[0]} {arguments[1]}: {describe_result(result)}")
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}")
        return result

    def install_release(self, node: str, home: Path) -> None:
        target = self.directory / node / "opt"
        target.mkdir(parents=True, exist_ok=True)
        tarball = next(home.glob("cli/target/tidemark-*.tar.gz"))
        subprocess.run(["tar", "-xzf", tarball, "-C", target, "--strip-components=1"], check=True)

    def copy_config(self, node: str, *names: str) -> None:
        (self.directory / node / "etc/nodes").mkdir(parents=True, exist_ok=True)
        for name in names or ("cluster.yaml", "ca.crt", "api-keys.txt", f"nodes/{node}.pem"):
            shutil.copy(self.config_directory / name, self.directory / node / "etc" / name)

    def list_node_options(self, node: str) -> list:
        root = self.directory / node
        return ["--config", root / "etc/cluster.yaml", "--name", node, "--data-dir", root / "data"]

    def start_node(self, node: str, *options: str, launcher: tuple = ()) -> None:
        program = self.directory / node / "opt/bin/tidemark"
        with open(self.directory / f"{node}.log", "a") as log_file:
            self.processes[node] = subprocess.Popen(
                [*launcher, program, "node", *self.list_node_options(node), *options],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env={**os.environ, "TIDEMARK_JAVA_OPTS": JAVA_OPTIONS},
            )

    def deploy_nodes(self, nodes: list[str], home: Path, start: bool = True) -> None:
        run_parallel(lambda node: (self.install_release(node, home), self.copy_config(node)), nodes)
        for node in nodes if start else []:
            self.start_node(node)

    def stop_nodes(self, nodes: list[str], signal_number: int = signal.SIGTERM) -> None:
        self.balanced_nodes = self.balanced_nodes - set(nodes)
        if signal_number == signal.SIGTERM:
            time.sleep(0.5)
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait(60)

    def get_url(self, node: str) -> str:
        return f"https://{get_host(node)}:9200"

    def send_request(self, node: str, method: str, path: str, body: Any = None, timeout: float = 40) -> Response:
        connection = http.client.HTTPSConnection(get_host(node), 9200, timeout=timeout, context=self.tls_context)
        headers = {"Authorization": f"Bearer {self.api_key}", "Content-Type": "application/json"}
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        try:
            connection.request(method, path, data, headers)
            response = connection.getresponse()
            text = response.read().decode()
            return Response(response.status, json.loads(text) if text.startswith("{") else text, {})
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error), {})
        finally:
            connection.close()

    def require_success(self, node: str, method: str, path: str, body: Any = None) -> Any:
        response = self.send_request(node, method, path, body)
        if not 200 <= response.status < 300:
            raise RuntimeError(f"{method} {path} on {node} returned {response.status}: {str(response.body)[:600]}")
        return response.body

    def create_index(self, node: str, index: str = "listings", **settings: Any) -> None:
        settings = {"number_of_shards": 3, "number_of_replicas": 1, **settings}
        self.require_success(node, "PUT", f"/{index}", {"settings": settings, "mappings": MAPPINGS})

    def bootstrap_home(self, node: str) -> None:
        bootstrap_home("", send=lambda method, path: self.send_request(node, method, path))

    def wait_for_green(self, nodes: list[str], timeout: float = 90) -> None:
        path = "/_cluster/health?wait_for_status=green&timeout=2s"
        for node in nodes:
            if not wait_until(lambda: self.send_request(node, "GET", path).status == 200, timeout):
                health = self.send_request(node, "GET", path).body
                raise RuntimeError(f"{node} is not green after {timeout} s: {health}")
            self.balanced_nodes = self.balanced_nodes | {node}
        log_step(f"green: {nodes}")

    def replace_config_entry(self, old_node: str, new_node: str) -> None:
        file = self.config_directory / "cluster.yaml"
        text = file.read_text().replace(old_node, new_node)
        file.write_text(re.sub(re.escape(get_host(old_node)) + r"\b", get_host(new_node), text))
        self.run_tool("init", "--dir", self.config_directory)

    def read_documents(self, node: str, index: str = "listings") -> dict[str, tuple]:
        documents, last_seq_no = {}, 0
        while True:
            query = {"size": 5000, "version": True, "sort": "_seq_no", "search_after": [last_seq_no]}
            hits = self.require_success(node, "POST", f"/{index}/_search", query)["hits"]["hits"]
            if not hits:
                return documents
            documents.update({hit["_id"]: (hit["_version"], hit.get("_source")) for hit in hits})
            last_seq_no = hits[-1]["sort"][0]


class CheckedClients:
    """Writers with disjoint ids, and one reader. They use the deployment's balanced_nodes."""

    def __init__(self, deployment: SecureDeployment) -> None:
        self.deployment = deployment
        self.saved: dict[str, tuple] = {}
        self.unknown: dict[str, list] = collections.defaultdict(list)
        self.failures: collections.Counter = collections.Counter()
        self.violations: list[str] = []
        self.watermarks: dict[str, int] = {}
        self.saved_count = 0

    def __enter__(self) -> "CheckedClients":
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.run_writer, args=(number,)) for number in range(3)]
        self.threads.append(threading.Thread(target=self.run_reader))
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: Any) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def record_failure(self, kind: str, node: str, status: int, body: Any) -> None:
        self.failures[kind, node, status] += 1
        if self.failures[kind, node, status] == 1:
            log_step(f"  failed {kind} on {node}: {status} {str(body)[:260]}")

    def run_writer(self, writer_number: int) -> None:
        while not self.stop_event.wait(0.1):
            if not (nodes := list(self.deployment.balanced_nodes)):
                continue
            node, sources, lines = random.choice(nodes), {}, []
            for number in random.sample(range(200 + self.saved_count // 8), 15):
                source = {"title": uuid.uuid4().hex, "price": number} if random.random() > 0.08 else None
                sources[f"{writer_number}-{number}"] = source
                lines.append({"index" if source else "delete": {"_id": f"{writer_number}-{number}"}})
                lines += [source] if source else []
            body = "".join(json.dumps(line) + "\n" for line in lines)
            response = self.deployment.send_request(node, "POST", "/listings/_bulk?timeout=10s", body)
            if response.status == 200:
                results = [next(iter(item.values())) for item in response.body["items"]]
            else:
                results = [{"status": response.status, "error": response.body}] * len(sources)
            for (document_id, source), result in zip(sources.items(), results):
                previous = self.saved.get(document_id)
                if "_seq_no" in result:
                    if previous and (previous[0] >= result["_version"] or (source and not previous[1])):
                        self.violations.append(f"{document_id} was {previous}, and then got {result}")
                    self.saved[document_id] = (result["_version"], source)
                    self.unknown.pop(document_id, None)
                    self.saved_count += 1
                elif result["status"] != 410:
                    self.unknown[document_id].append(source)
                    self.record_failure("write", node, result["status"], result.get("error"))

    def run_reader(self) -> None:
        while not self.stop_event.wait(0.05):
            if not (nodes := list(self.deployment.balanced_nodes)):
                continue
            node = random.choice(nodes)
            response = self.deployment.send_request(node, "POST", "/listings/_search", {"size": 1})
            if response.status != 200:
                self.record_failure("read", node, response.status, response.body)
                continue
            region, watermark = node.split("-")[0], response.body["_replication"]["watermark"]
            if watermark < self.watermarks.get(region, 0):
                self.violations.append(f"watermark on {node} fell from {self.watermarks[region]} to {watermark}")
            self.watermarks[region] = watermark

    def check_documents(self, *nodes: str) -> None:
        for node in nodes:
            self.deployment.require_success(node, "POST", "/_refresh")
            documents = self.deployment.read_documents(node)
            differences = []
            for document_id in {*documents, *self.saved}:
                expected, actual = self.saved.get(document_id, (0, None)), documents.get(document_id, (0, None))
                if expected != actual and (expected[1] or actual[1]) and actual[1] not in self.unknown[document_id]:
                    differences.append((document_id, expected, actual))
            log_step(f"{node}: {self.saved_count} saved writes, {len(documents)} documents, {len(differences)} differ")
            if differences:
                self.violations.append(f"{len(differences)} documents differ on {node}: {differences[:2]}")
        log_step(f"failed requests: {dict(self.failures)}; violations: {len(self.violations)}")
        self.failures.clear()
