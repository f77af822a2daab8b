#!/usr/bin/env python3
"""usage: release-comparison.py LAUNCHER DIRECTORY SCENARIO...

Runs each scenario of release-comparison.md on a new local cluster of the build LAUNCHER, and prints the responses.
"""
import http.client
import json
import os
import random
import re
import shutil
import string
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator

LAUNCHER = sys.argv[1]
RANDOM = random.Random(1)
TITLE_MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}}}


def run_command(*arguments: str, prefix: tuple[str, ...] = ()) -> tuple[int, str]:
    result = subprocess.run(
        [*prefix, LAUNCHER, *arguments], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    return result.returncode, result.stdout


def print_result(label: str, result: Any) -> None:
    print(f"  {label}: {str(result)[:600]}", flush=True)


def wait_until(condition: Callable[[], bool], timeout_seconds: float = 90) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_local(self, *arguments: str) -> None:
        exit_code, output = run_command("local", *arguments, f"--dir={self.directory}")
        assert exit_code == 0, output

    def read_endpoints(self) -> dict[str, Any]:
        return json.loads((self.directory / "endpoints.json").read_text())

    def get_url(self, region: str = "us-east") -> str:
        return self.read_endpoints()["regions"][region]["gateways"][0]

    def list_dead_nodes(self) -> list[str]:
        nodes = self.read_endpoints()["nodes"]
        return [name for name, node in nodes.items() if not Path(f"/proc/{node['pid']}/exe").exists()]

    def start_request(self, method: str, path: str, body: Any, region: str = "us-east") -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self.get_url(region).removeprefix("http://"), timeout=60)
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        connection.request(method, path, text, {"Content-Type": "application/json"})
        return connection

    def send_request(self, method: str, path: str, body: Any = None, region: str = "us-east") -> tuple[int, Any]:
        """Returns status 0 if no response arrives."""
        try:
            response = self.start_request(method, path, body, region).getresponse()
            return response.status, json.load(response)
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}

    def fetch_json(self, method: str, path: str, body: Any = None, region: str = "us-east") -> Any:
        status, response = self.send_request(method, path, body, region)
        assert 200 <= status < 300, (path, status, response)
        return response

    def create_index(self, name: str, mappings: dict[str, Any], **settings: Any) -> None:
        self.fetch_json("PUT", f"/{name}", {"settings": {"number_of_shards": 1, **settings}, "mappings": mappings})
        self.wait_until_green()

    def wait_until_green(self) -> None:
        path = "/_cluster/health?wait_for_status=green&timeout=5s"
        assert wait_until(lambda: self.send_request("GET", path)[0] == 200, 240)

    def put_titles(self, index: str, titles: Iterable[tuple[int, str]]) -> None:
        lines = "".join(f'{{"index":{{"_id":"{number}"}}}}\n{{"title":"{title}"}}\n' for number, title in titles)
        assert not self.fetch_json("POST", f"/{index}/_bulk", lines)["errors"]

    def search_logs(self, pattern: str) -> list[str]:
        lines = [line for file in self.directory.glob("logs/*.log") for line in file.read_text().splitlines()]
        return [line for line in lines if re.search(pattern, line)]


def load_file(cluster: Cluster, index: str, text: str, query: dict[str, Any] | None = None) -> None:
    file = cluster.directory / f"{index}.txt"
    file.write_text(text)
    exit_code, output = run_command("load", f"--url={cluster.get_url()}", f"--index={index}", str(file))
    _, response = cluster.send_request("POST", f"/{index}/_search", {"query": query or {"match_all": {}}})
    sources = [hit["_source"] for hit in response.get("hits", {}).get("hits", [])]
    print_result(index, f"exit code {exit_code}, hits {sources}, {output.splitlines()[-2:]}")


def run_load(cluster: Cluster) -> None:
    cluster.run_local("up", "--regions=1")
    load_file(cluster, "id-lists", 'id,categories\n1,"12,305,417"\n')
    load_file(cluster, "size-lists", 'id,sizes\n1,"38,40"\n')
    prices = '{"price":400}\n' * 10_000 + '{"price":19.99}\n{"price":0.99}\n'
    load_file(cluster, "late-fraction", prices, {"range": {"price": {"gt": 0, "lt": 1}}})
    prices = "id,price\n" + "".join(f"{number},400.0\n" for number in range(10_000)) + "10000,0.99\n"
    load_file(cluster, "whole-prices", prices, {"range": {"price": {"gt": 0, "lt": 1}}})
    load_file(cluster, "string-prices", '{"price":"100.00"}\n{"price":"5.00"}\n', {"range": {"price": {"lt": 20}}})
    dates = '{"created":"Fri Sep 21 2018 04:12:06 GMT+0000"}\n'
    load_file(cluster, "string-dates", dates, {"range": {"created": {"gte": "2018-09-01", "lt": "2018-10-01"}}})
    load_file(cluster, "chinese", '{"title":"二手羊毛大衣"}\n{"title":"黑色大衣"}\n', {"match": {"title": "大衣"}})
    load_file(cluster, "thai", '{"title":"รองเท้ามือสอง สภาพดี"}\n', {"match": {"title": "รองเท้า"}})
    load_file(cluster, "total-row", "title,price\noak table,10\nlamp,20\nTotal,30\n")
    load_file(cluster, "tsv-quote", 'id\ttitle\n1\t"Vintage" lamp\n2\toak table\n')
    sizes = "id,size\n" + "".join(f"{number},38\n" for number in range(98)) + "98,M\n99,XL\n"
    load_file(cluster, "mixed-sizes", sizes, {"ids": {"values": ["0", "98", "99"]}})
    path = "/versions/_doc/a?refresh&version_type=external&version="
    cluster.create_index("versions", TITLE_MAPPINGS)
    cluster.fetch_json("PUT", path + "100", {"title": "new table"})
    load_file(cluster, "versions", "id,title\na,old table\n")
    print_result("version 101", cluster.send_request("PUT", path + "101", {"title": "newer table"})[0])


def run_rebuilds(cluster: Cluster) -> None:
    def get_generation(index: str, region: str) -> int:
        return cluster.fetch_json("GET", f"/{index}/_count", None, region)["_replication"]["generation"]

    cluster.run_local("up", "--regions=2")
    for index, properties in (("dropped", {}), ("retyped", {"status": {"type": "long", "ignore_malformed": True}})):
        cluster.create_index(index, {"dynamic": False, "properties": {"status": {"type": "keyword"}}})
        cluster.fetch_json("PUT", f"/{index}/_doc/1?refresh", {"status": "banned"})
        body = {"mappings": {"dynamic": False, "properties": properties}}
        status, response = cluster.send_request("POST", f"/{index}/_rebuild", body)
        print_result(index, (status, response))
        wait_until(lambda: status != 202 or get_generation(index, "us-east") == 2)
        query = {"bool": {"must_not": {"term": {"status": "banned"}}}}
        print_result("banned listings", cluster.send_request("POST", f"/{index}/_count", {"query": query}))

    cluster.create_index("manual", TITLE_MAPPINGS)
    cluster.fetch_json("POST", "/manual/_rebuild", {"cutover": "manual"})
    assert wait_until(lambda: cluster.fetch_json("GET", "/manual/_rebuild")["state"] == "ready")
    cluster.fetch_json("POST", "/manual/_rebuild/_cutover?region=us-east")
    assert wait_until(lambda: get_generation("manual", "us-east") == 2)
    cluster.run_local("cut", "us-west")
    assert wait_until(lambda: cluster.send_request("POST", "/manual/_rebuild", {"cutover": "manual"})[0] == 202)
    cluster.fetch_json("DELETE", "/manual/_rebuild")
    cluster.run_local("heal")
    print_result("switches unasked in 30 s", wait_until(lambda: get_generation("manual", "us-west") == 2, 30))
    cluster.send_request("POST", "/manual/_rebuild/_cutover?region=us-west")
    print_result("serves 2 after the request", wait_until(lambda: get_generation("manual", "us-west") == 2, 30))


def run_paging(cluster: Cluster) -> None:
    def create_title() -> str:
        return " ".join(f"w{RANDOM.randrange(100)}" for _ in range(RANDOM.randint(3, 10)))

    cluster.run_local("up", "--regions=1")
    cluster.create_index("items", TITLE_MAPPINGS, number_of_replicas=2)
    cluster.put_titles("items", ((number, create_title()) for number in range(4000)))
    cluster.run_local("kill", "us-east-1")
    cluster.run_local("start", "us-east-1")
    for _ in range(350):
        cluster.put_titles("items", ((RANDOM.randrange(4000), create_title()) for _ in range(20)))
        time.sleep(0.1)
    cluster.fetch_json("POST", "/items/_refresh")
    search = {"query": {"match": {"title": "w1 w2"}}, "sort": ["_score", "_id"], "size": 20}

    def count_paging_errors(uses_offset: bool) -> tuple[int, int]:
        """Returns the counts of duplicate and of missing hits."""
        ids: list[str] = []
        position: dict[str, Any] = {}
        while True:
            page = cluster.fetch_json("POST", "/items/_search", search | position)["hits"]
            if not page["hits"] or len(ids) > 2000:
                return len(ids) - len(set(ids)), page["total"]["value"] - len(set(ids))
            ids += [hit["_id"] for hit in page["hits"]]
            position = {"from": len(ids)} if uses_offset else {"search_after": page["hits"][-1]["sort"]}

    print_result("hits", cluster.fetch_json("POST", "/items/_search", search)["hits"]["total"])
    with ThreadPoolExecutor(8) as executor:
        errors = list(executor.map(count_paging_errors, [False, True] * 100))
    for label, counts in (("search_after", errors[::2]), ("from", errors[1::2])):
        print_result(label, f"{sum(map(any, counts))} of 100 wrong; worst (duplicate, missing) {max(counts, key=sum)}")


def run_token_expansion(cluster: Cluster) -> None:
    """With UPGRADED_LAUNCHER in the environment, that build then replays the record that LAUNCHER has saved."""
    global LAUNCHER
    options = ("--regions=1",)
    cluster.run_local("up", *options)
    analysis = {
        "filter": {"prefixes": {"type": "edge_ngram", "min_gram": 1, "max_gram": 255}},
        "analyzer": {"prefixes": {"tokenizer": "standard", "filter": ["prefixes"]}},
    }
    fields = {f"f{number}": {"type": "text", "analyzer": "prefixes"} for number in range(32)}
    cluster.create_index("items", {"properties": {"title": {"type": "text", "fields": fields}}}, analysis=analysis)
    title = " ".join("".join(RANDOM.choices(string.ascii_lowercase, k=255)) for _ in range(3900))
    print_result("write", cluster.send_request("PUT", "/items/_doc/1", {"title": title}))
    wait_until(lambda: len(cluster.list_dead_nodes()) >= 2, 90)
    print_result("dead nodes", (cluster.list_dead_nodes(), cluster.search_logs("OutOfMemory")))
    cluster.run_local("down")
    LAUNCHER = os.environ.get("UPGRADED_LAUNCHER", LAUNCHER)
    cluster.run_local("up", *options)
    print_result("write after the replay", cluster.send_request("PUT", "/items/_doc/2?refresh", {"title": "oak"}))
    print_result("replayed document", str(cluster.send_request("GET", "/items/_doc/1"))[:200])
    print_result("dead nodes", (cluster.list_dead_nodes(), cluster.search_logs("unindexed")))


def run_response_size(cluster: Cluster) -> None:
    histogram = {"histogram": {"field": "price", "interval": 1, "extended_bounds": {"min": 0, "max": 59_999}}}
    stats = {"stats": {"field": "price"}}

    def create_search(metrics: dict[str, Any]) -> str:
        return json.dumps({"query": {"match_none": {}}, "aggs": {"prices": histogram | {"aggs": metrics}}})

    cluster.run_local("up", "--regions=1")
    cluster.create_index("items", {"properties": {"price": {"type": "long"}}})
    for label, path, body in (
        ("1,000 metrics", "_search", create_search({f"s{number}": stats for number in range(1000)})),
        ("256 histograms", "_msearch", f"{{}}\n{create_search({})}\n" * 256),
        ("long name", "_search", create_search({"s" * 40_000: stats})),
    ):
        start_time = time.monotonic()
        status, response = cluster.send_request("POST", f"/items/{path}", body)
        seconds = round(time.monotonic() - start_time, 2)
        time.sleep(3)
        last_response = response.get("responses", [response])[-1]
        print_result(label, (status, seconds, cluster.list_dead_nodes(), last_response.get("error")))
        for node in cluster.list_dead_nodes():
            cluster.run_local("start", node)
        cluster.wait_until_green()
    print_result("OutOfMemoryError count", len(cluster.search_logs("OutOfMemory")))


def count_running_search_threads(stat_files: list[Path]) -> int:
    return sum(file.read_text().rpartition(") ")[2].startswith("R") for file in stat_files)


def measure_search_stop(cluster: Cluster, query: dict[str, Any], disconnects: bool) -> str:
    """Returns the time from a timeout of 1 s, or a disconnect after 1 s, until no search thread is runnable."""
    pids = [node["pid"] for node in cluster.read_endpoints()["nodes"].values()]
    body = json.dumps({"query": query, "track_total_hits": True} | ({} if disconnects else {"timeout": "1s"}))
    connection = cluster.start_request("POST", "/items/_search", body)
    stop_time = time.monotonic() + 1
    time.sleep(0.9)
    files = [file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/stat") if "search" in file.read_text()]
    running_count = count_running_search_threads(files)
    time.sleep(max(0.0, stop_time - time.monotonic()))
    result = ""
    if not disconnects or running_count == 0:
        response = connection.getresponse()
        result = f"status {response.status} after {1000 * (time.monotonic() - stop_time):.0f} ms, "
        if running_count == 0:
            return f"ended within 0.9 s: {response.status} {response.read()[:200]!r}"
    connection.close()
    stopped = wait_until(lambda: count_running_search_threads(files) == 0, 30)
    state = "idle" if stopped else "still running"
    return f"{result}{running_count} threads {state} after {1000 * (time.monotonic() - stop_time):.0f} ms"


def run_search_deadline(cluster: Cluster) -> None:
    cluster.run_local("up", "--regions=1", "--heap=2g")
    cluster.create_index("items", TITLE_MAPPINGS)
    for first_number in range(0, 400, 20):
        cluster.put_titles("items", ((first_number + offset, "a " * 20_000) for offset in range(20)))
    cluster.fetch_json("POST", "/items/_refresh")
    time.sleep(15)
    for word_count, slop in ((1000, 0), (100, 3), (10_000, 0), (1_000_000, 0)):
        query = {"match_phrase": {"title": {"query": "a " * word_count, "slop": slop}}}
        for disconnects in [False, True] * 3:
            result = measure_search_stop(cluster, query, disconnects)
            print_result(f"{word_count} words, slop {slop}, {'disconnect' if disconnects else 'timeout'}", result)
            if "still running" in result:
                return
            if result.startswith("ended"):
                break


def run_many_replicas(cluster: Cluster) -> None:
    cluster.run_local("up", "--regions=1", "--index-nodes=1", "--replicas=0", "--heap=4g")
    cluster.create_index("items", TITLE_MAPPINGS, number_of_shards=900)
    maps_file = Path(f"/proc/{cluster.read_endpoints()['nodes']['us-east-1']['pid']}/maps")
    start_time = time.monotonic()
    for step in range(1800):
        cluster.put_titles("items", ((30 * step + offset, f"oak table {step}") for offset in range(30)))
        time.sleep(max(0.0, start_time + (step + 1) / 10 - time.monotonic()))
        if step % 200 == 199:
            mapping_count = len(maps_file.read_text().splitlines())
            label = f"{time.monotonic() - start_time:.0f} s, {mapping_count} mappings"
            print_result(label, cluster.send_request("GET", "/items/_count"))
    start_time = time.monotonic()
    print_result("refresh", (cluster.send_request("POST", "/items/_refresh"), time.monotonic() - start_time))
    print_result("count of 54,000", (cluster.send_request("GET", "/items/_count"), cluster.list_dead_nodes()))


def run_log_node_removal(cluster: Cluster) -> None:
    def get_status(node: str) -> dict[str, Any]:
        return cluster.fetch_json("GET", "/_cluster/nodes")["nodes"][node]

    cluster.run_local("up", "--regions=1")
    cluster.create_index("items", TITLE_MAPPINGS)
    for node in ("us-east-4", "us-east-5", "us-east-6"):
        cluster.run_local("add", node, "--region=us-east", "--roles=log")
        run_command("cluster", "add", node, f"--config={cluster.directory}/cluster.yaml", f"--url={cluster.get_url()}")
        assert wait_until(lambda: get_status(node)["available"])
        cluster.wait_until_green()
        leader = cluster.fetch_json("GET", "/_replication")["leader"]
        pids = [cluster.read_endpoints()["nodes"][name]["pid"] for name in (node, leader)]
        cluster.fetch_json("POST", f"/_cluster/nodes/{node}/_drain")
        assert wait_until(lambda: get_status(node)["safe_to_stop"])
        cluster.fetch_json("DELETE", f"/_cluster/nodes/{node}")
        for pid in pids:
            os.kill(pid, 9)
        cluster.run_local("start", leader)
        saved = wait_until(lambda: cluster.send_request("PUT", "/items/_doc/1?timeout=2s", {})[0] in (200, 201), 45)
        print_result(f"saves a write after the removal of {node}", saved)
        if not saved:
            print_result("log", cluster.search_logs("WARN.*" + node)[-1:])
            return
        cluster.run_local("remove", node)
        cluster.wait_until_green()


@contextmanager
def start_secure_nodes(directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Yields the process of the first node, and prints its exit code and its relevant log lines at the end."""
    processes = []
    environment = os.environ | {"TIDEMARK_JAVA_OPTS": "-Xmx512m -Xms64m -XX:TieredStopAtLevel=1"}
    for name in ("east-1", "east-2", "east-3"):
        options = [f"--config={directory}/cluster.yaml", f"--name={name}", f"--data-dir={directory}/data/{name}"]
        with open(directory / f"{name}.log", "w") as log:
            processes.append(subprocess.Popen([LAUNCHER, "node", *options], env=environment, stdout=log, stderr=log))
    try:
        yield processes[0]
        lines = re.findall(".*(?:expir|address|host\\b(?! machine)|OpenSsl).*", (directory / "east-1.log").read_text())
        print_result("exit code and log of east-1", (processes[0].poll(), lines[:2]))
    finally:
        for process in processes:
            process.kill()
            process.wait()


def initialize_secure_cluster(directory: Path, prefix: tuple[str, ...] = ()) -> None:
    options = (
        "--region=east=127.77.1.1,127.77.1.2,127.77.1.3",
        "--set=timer_scale=5",
        "--set=raft.election_timeout=1s",
    )
    exit_code, output = run_command("init", f"--dir={directory}", *options, prefix=prefix)
    assert exit_code == 0, output


def fetch_health(directory: Path, host: str = "127.77.1.1") -> dict[str, Any]:
    key = (directory / "secrets/admin.api-key").read_text().strip()
    # The client skips the check of the gateway's certificate, which one scenario lets expire.
    command = ["curl", "-sk", "-m10", "-u", f":{key}", f"https://{host}:9200/_cluster/health"]
    time.sleep(1)
    health = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout or "{}")
    return {name: health.get(name) for name in ("status", "problems", "warnings")}


def run_changed_hosts(cluster: Cluster) -> None:
    directory = cluster.directory
    initialize_secure_cluster(directory)
    with start_secure_nodes(directory):
        assert wait_until(lambda: fetch_health(directory)["status"] == "green")
        # A node stores the topology in its next gossip round.
        time.sleep(8)
    config_file = directory / "cluster.yaml"
    config_file.write_text(config_file.read_text().replace("127.77.1.", "127.77.2."))
    run_command("init", f"--dir={directory}", "--renew")
    with start_secure_nodes(directory) as process:
        wait_until(lambda: process.poll() is not None or fetch_health(directory, "127.77.2.1")["status"] == "green", 60)
        print_result("health", fetch_health(directory, "127.77.2.1"))


def run_certificate_expiry(cluster: Cluster) -> None:
    initialize_secure_cluster(cluster.directory, ("faketime", "-f", f"-{824 * 86_400 - 100}"))
    expiry_time = time.monotonic() + 100
    with start_secure_nodes(cluster.directory):
        wait_until(lambda: fetch_health(cluster.directory)["status"] == "green")
        print_result("health before the expiry", fetch_health(cluster.directory))
        time.sleep(expiry_time + 5 - time.monotonic())
        print_result("health after it", fetch_health(cluster.directory))


for scenario in sys.argv[3:]:
    LAUNCHER = sys.argv[1]
    print(scenario, flush=True)
    scenario_cluster = Cluster(Path(sys.argv[2]).resolve() / scenario)
    scenario_cluster.directory.mkdir(parents=True)
    try:
        globals()[f"run_{scenario}"](scenario_cluster)
    except AssertionError as failure:
        print_result(f"failed in line {failure.__traceback__.tb_next.tb_lineno}", failure)
    finally:
        run_command("local", "down", f"--dir={scenario_cluster.directory}")
        shutil.rmtree(scenario_cluster.directory / "data", ignore_errors=True)
