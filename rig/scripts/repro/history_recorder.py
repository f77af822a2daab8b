"""Records client requests and responses on a local cluster under faults; history_checker.py checks the record.

Usage: history_recorder.py OUTPUT_DIRECTORY [--duration S] [--seed N] [--faults a,b,c] [-- LOCAL_UP_OPTIONS]

Each client process appends JSON lines to its own file in OUTPUT_DIRECTORY. All times are CLOCK_MONOTONIC seconds.
Event types: meta, write, refresh, read, admin, fault, final. The nodes' logs are copied to OUTPUT_DIRECTORY/logs.
Node faults affect at most one node of a region at a time, except kill_region and restart_majority.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Iterable

from harness import Cluster, Response, send_request, wait_until

GROUP_SIZE = 40
NODE_FAULTS = ["kill", "stop", "pause", "short_pauses", "wipe", "old_disk", "kill_region", "restart_majority"]
LINK_FAULTS = ["cut_region", "cut_link", "cut_one_way", "flap"]
# id_count is the size of the id window; id_rate is the number of ids per second by which the window advances.
INDEXES = {
    "hot": {"shards": 3, "id_count": 200, "id_rate": 0, "weight": 50, "settings": {"allow_recreate": "always"}},
    "final": {"shards": 2, "id_count": 120, "id_rate": 8, "weight": 25, "settings": {}},
    "skip": {
        "shards": 1,
        "id_count": 120,
        "id_rate": 1,
        "weight": 15,
        "settings": {"allow_recreate": True, "skip_writes_to_deleted": True},
    },
    "quiet": {"shards": 4, "id_count": 40, "id_rate": 0, "weight": 0.03, "settings": {"allow_recreate": "always"}},
    "large": {"shards": 2, "id_count": 30000, "id_rate": 0, "weight": 0, "settings": {"allow_recreate": "always"}},
}
MAPPINGS = {
    "properties": {
        "group": {"type": "integer"},
        "value": {"type": "long"},
        "tag": {"type": "keyword"},
        "token": {"type": "keyword"},
        "patch": {"type": "keyword"},
        "text": {"type": "text"},
    }
}
AGGREGATIONS = {"sum": {"sum": {"field": "value"}}, "tags": {"terms": {"field": "tag", "size": 20}}}


class EventLog:
    def __init__(self, path: Path) -> None:
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def append_event(self, **event: Any) -> None:
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")) + "\n")


class Client:
    """One thread's keep-alive connections, random generator and event log."""

    def __init__(self, name: str, context: dict, log: EventLog) -> None:
        self.name, self.context, self.log = name, context, log
        self.random = random.Random(f"{context['seed']}-{name}")
        self.connections, self.counter = {}, itertools.count()

    def call_gateway(self, gateway: dict, method: str, path: str, body: Any = None, timeout: float = 45) -> tuple:
        if body is not None and not isinstance(body, str):
            body = json.dumps(body)
        event = {"region": gateway["region"], "node": gateway["node"], "start": time.monotonic()}
        connection = self.connections.pop(gateway["url"], None) or http.client.HTTPConnection(gateway["url"][7:])
        connection.timeout = timeout
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read()
            self.connections[gateway["url"]] = connection
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            event.update(
                end=time.monotonic(), status=0, error=repr(error), unsent=isinstance(error, ConnectionRefusedError)
            )
            return event, {}, {}
        event.update(end=time.monotonic(), status=response.status)
        parsed = json.loads(text) if text else {}
        if isinstance(parsed, dict) and isinstance(parsed.get("error"), dict):
            event["error"] = str(parsed["error"].get("reason"))[:300]
        return event, parsed, {name.lower(): value for name, value in response.getheaders()}

    def choose_gateway(self) -> dict:
        return self.random.choice(self.context["gateways"])

    def choose_id(self, index: str) -> int:
        spec = INDEXES[index]
        offset = int((time.monotonic() - self.context["start"]) * spec["id_rate"])
        return offset + self.random.randrange(spec["id_count"])

    def create_operation(self, index: str, last_results: dict) -> dict:
        draw, document_id = self.random, self.choose_id(index)
        token = f"{self.name}.{next(self.counter)}"
        operation = {"index": index, "id": document_id}
        source = {
            "group": document_id // GROUP_SIZE,
            "value": draw.randrange(1000),
            "tag": f"t{draw.randrange(5)}",
            "token": token,
        }
        if index == "large":
            source["text"] = " ".join(f"w{draw.randrange(5000)}" for _ in range(8))
        patch = {"patch": token, "value": draw.randrange(1000)}
        seq_no, version = last_results.get((index, document_id), (1, 1))
        kind = draw.choices(["index", "create", "update", "upsert", "noop", "delete"], [8, 2, 6, 2, 1, 2])[0]
        if kind in ("index", "create"):
            operation.update(action=kind, source=source)
        elif kind == "delete":
            operation.update(action="delete")
        else:
            operation.update(action="update", patch={"group": source["group"]} if kind == "noop" else patch)
            if kind == "upsert":
                operation["source"] = source
        condition = draw.random()
        if condition < 0.15 and kind in ("index", "update", "delete"):
            operation["conditions"] = {"if_seq_no": seq_no, "if_primary_term": 1}
        elif condition < 0.3 and kind in ("index", "delete"):
            operation["conditions"] = {
                "version": max(1, version + draw.randrange(-1, 6)),
                "version_type": draw.choice(["external", "external_gte"]),
            }
        return operation

    def send_write(
        self,
        operations: list[dict],
        last_results: dict,
        as_bulk: bool,
        gateway: dict | None = None,
        parameters: dict | None = None,
    ) -> dict:
        parameters = parameters or {}
        bodies = [
            (
                {"doc": o["patch"], **({"upsert": o["source"]} if "source" in o else {})}
                if o["action"] == "update"
                else o.get("source")
            )
            for o in operations
        ]
        if as_bulk:
            lines = []
            for operation, body in zip(operations, bodies):
                lines.append(
                    {
                        operation["action"]: {
                            "_index": operation["index"],
                            "_id": str(operation["id"]),
                            **operation.get("conditions", {}),
                        }
                    }
                )
                lines += [] if body is None else [body]
            method, path, body, query = "POST", "/_bulk", "".join(json.dumps(x) + "\n" for x in lines), parameters
        else:
            operation, body = operations[0], bodies[0]
            method, endpoint = {
                "index": ("PUT", "_doc"),
                "create": ("PUT", "_create"),
                "update": ("POST", "_update"),
                "delete": ("DELETE", "_doc"),
            }[operation["action"]]
            path = f"/{operation['index']}/{endpoint}/{operation['id']}"
            query = {**parameters, **operation.get("conditions", {})}
        event, response, _ = self.call_gateway(
            gateway or self.choose_gateway(), method, path + format_query(query), body
        )
        if "items" in response:
            results = [next(iter(item.values())) for item in response["items"]]
        else:
            results = [{**response, "status": event["status"]}] * len(operations)
        for operation, result in zip(operations, results, strict=True):
            operation["status"] = result["status"]
            if "_seq_no" in result:
                operation.update(
                    seq_no=result["_seq_no"],
                    version=result["_version"],
                    result=result["result"],
                    term=result["_primary_term"],
                )
                last_results[operation["index"], operation["id"]] = (result["_seq_no"], result["_version"])
                self.context["last_seq_no"].value = max(self.context["last_seq_no"].value, result["_seq_no"])
            elif result["status"] not in (0, 404, 409, 410):
                operation["error"] = str(result.get("error", {}).get("reason"))[:200]
        self.log.append_event(type="write", operations=operations, parameters=parameters, **event)
        return event

    def run_writer(self) -> None:
        draw, last_results = self.random, {}
        weights = [spec["weight"] for spec in INDEXES.values()]
        while not self.context["stop_writes"].is_set():
            time.sleep(draw.expovariate(30))
            if self.context["idle"].is_set():
                continue
            if draw.random() < 0.02:
                event, _, _ = self.call_gateway(self.choose_gateway(), "POST", "/_refresh?timeout=5s")
                self.log.append_event(type="refresh", **event)
                continue
            parameters = {}
            if draw.random() < 0.1:
                parameters["refresh"] = draw.choice(["true", "wait_for"])
            if draw.random() < 0.2:
                parameters["timeout"] = f"{draw.choice([300, 700, 2000, 5000])}ms"
            count = draw.choice([1, 1, 1, 5, 30])
            operations = [
                self.create_operation(draw.choices(list(INDEXES), weights)[0], last_results) for _ in range(count)
            ]
            self.send_write(operations, last_results, count > 1, parameters=parameters)

    def run_bulk_writer(self) -> None:
        last_results = {}
        while not self.context["stop_writes"].is_set():
            count = self.random.choice([100, 100, 100, 300, 2500])
            if not self.context["idle"].is_set():
                self.send_write(
                    [self.create_operation("large", last_results) for _ in range(count)], last_results, True
                )
            self.context["stop_writes"].wait(count * 2 / self.context["bulk_rate"])

    def send_read(
        self,
        gateway: dict,
        index: str,
        kind: str,
        parameters: dict | None,
        group: int | None = None,
        pit_id: str | None = None,
    ) -> tuple:
        draw = self.random
        group = self.choose_id(index) // GROUP_SIZE if group is None else group
        query, views = format_query(parameters), []
        if kind == "get":
            document_id = self.choose_id(index)
            event, body, headers = self.call_gateway(gateway, "GET", f"/{index}/_doc/{document_id}{query}", timeout=12)
            if "found" in body:
                views = [{"index": index, "ids": [document_id], "documents": extract_documents([body])}]
        elif kind == "mget":
            ids = sorted({self.choose_id(index) for _ in range(12)})
            event, body, headers = self.call_gateway(
                gateway, "POST", f"/{index}/_mget{query}", {"ids": list(map(str, ids))}, 12
            )
            if "docs" in body:
                views = [
                    {
                        "index": index,
                        "ids": [int(d["_id"]) for d in body["docs"] if "found" in d],
                        "documents": extract_documents(body["docs"]),
                    }
                ]
        elif kind == "count":
            event, body, headers = self.call_gateway(gateway, "GET", f"/{index}/_count{query}", timeout=12)
            views = [{"index": index, "count": body["count"]}] if "count" in body else []
        elif kind == "msearch":
            targets = [(name, self.choose_id(name) // GROUP_SIZE) for name in [index, *draw.sample(list(INDEXES), 2)]]
            text = "".join(f"{json.dumps({'index': n})}\n{json.dumps(create_search(g, draw))}\n" for n, g in targets)
            event, body, headers = self.call_gateway(gateway, "POST", f"/_msearch{query}", text, 12)
            views = [
                extract_view(n, g, item) for (n, g), item in zip(targets, body.get("responses", [])) if "hits" in item
            ]
        else:
            group = None if kind == "aggregate" else group
            search, path = create_search(group, draw), f"/{index}/_search{query}"
            if pit_id:
                search, path = {**search, "pit": {"id": pit_id}}, "/_search"
            event, body, headers = self.call_gateway(gateway, "POST", path, search, 12)
            views = [extract_view(index, group, body)] if "hits" in body else []
        self.log.append_event(
            type="read",
            kind=kind,
            index=index,
            parameters=parameters,
            views=views,
            pit=pit_id and pit_id[-24:],
            label=body.get("_replication"),
            headers=[headers.get(f"x-tidemark-{name}") for name in ("watermark", "generation", "lag-ms", "stale")],
            **event,
        )
        return event, body

    def run_reader(self, gateway: dict) -> None:
        draw, pit, generations = self.random, None, {}
        while not self.context["stop_reads"].is_set():
            time.sleep(draw.expovariate(self.context["read_rate"]))
            index, parameters, choice = draw.choice(list(INDEXES)), {}, draw.random()
            kind = draw.choice(["get", "mget", "search", "search", "count", "aggregate", "msearch"])
            if choice < 0.03:
                parameters = {"min_watermark": self.context["last_seq_no"].value}
            elif choice < 0.05:
                parameters = {"max_lag": f"{draw.choice([600, 2000])}ms"}
            elif choice < 0.055 and kind in ("search", "count", "aggregate") and self.context["previews"]:
                parameters = {"generation": max(1, generations.get(index, 1) + draw.choice([-1, 1]))}
            elif choice < 0.12:
                if pit and time.monotonic() < pit[2]:
                    self.send_read(gateway, pit[0], draw.choice(["search", "aggregate"]), {}, pit_id=pit[1])
                else:
                    _, body, _ = self.call_gateway(
                        gateway, "POST", f"/{index}/_search/point_in_time?keep_alive=15s", timeout=12
                    )
                    pit = (index, body["pit_id"], time.monotonic() + 14) if "pit_id" in body else None
                continue
            event, body = self.send_read(gateway, index, kind, parameters)
            if event["status"] == 200 and not parameters and "_replication" in body:
                generations[index] = body["_replication"]["generation"]
            elif event["status"] == 0:
                time.sleep(0.05)

    def read_final_state(self, gateway: dict) -> None:
        event, _, _ = self.call_gateway(gateway, "POST", "/_refresh?timeout=10s")
        self.log.append_event(type="refresh", **event)
        event, health, _ = self.call_gateway(gateway, "GET", "/_cluster/health?wait_for_status=green&timeout=10s")
        self.log.append_event(type="final", health=health, **event)
        for index, spec in INDEXES.items():
            id_limit = spec["id_count"] + int((time.monotonic() - self.context["start"]) * spec["id_rate"])
            for group in range(id_limit // GROUP_SIZE + 1):
                if self.send_read(gateway, index, "search", {}, group)[0]["status"] != 200:
                    break


def format_query(parameters: dict | None) -> str:
    return "?" + "&".join(f"{name}={value}" for name, value in parameters.items()) if parameters else ""


def create_search(group: int | None, draw: random.Random) -> dict:
    if group is None:
        return {"size": 0, "track_total_hits": True, "aggs": AGGREGATIONS}
    query = draw.choice([{"term": {"group": group}}, {"range": {"group": {"gte": group, "lte": group}}}])
    return {
        "query": query,
        "size": 100,
        "version": True,
        "seq_no_primary_term": True,
        "track_total_hits": True,
        **draw.choice([{}, {"aggs": AGGREGATIONS}]),
        **draw.choice([{}, {"sort": [{"value": "desc"}]}]),
    }


def extract_documents(hits: list[dict]) -> list[list]:
    return [[int(h["_id"]), h["_seq_no"], h["_version"], h["_source"]] for h in hits if "_source" in h]


def extract_view(index: str, group: int | None, body: Any) -> dict:
    view = {
        "index": index,
        "count": body["hits"]["total"]["value"],
        "label": body.get("_replication"),
        "shard_count": body["_shards"]["total"],
        "partial": body["timed_out"] or body["_shards"]["failed"] > 0,
    }
    if group is not None:
        view.update(group=group, documents=extract_documents(body["hits"]["hits"]))
    if "aggregations" in body:
        view.update(
            sum=body["aggregations"]["sum"]["value"],
            tags={b["key"]: b["doc_count"] for b in body["aggregations"]["tags"]["buckets"]},
        )
    return view


def run_clients(context: dict, name: str, method: str, thread_count: int, arguments: tuple = ()) -> None:
    log = EventLog(context["output_directory"] / f"{name}.jsonl")
    threads = [
        threading.Thread(target=getattr(Client(f"{name}-{i}", context, log), method), args=arguments)
        for i in range(thread_count)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class FaultDriver:
    """Injects faults and runs rebuilds until stop is set. Each fault event has start, healed and end (recovered) times."""

    def __init__(self, cluster: Cluster, context: dict, log: EventLog, fault_names: list[str]) -> None:
        self.cluster, self.context, self.log, self.fault_names = cluster, context, log, fault_names
        self.stop, self.endpoints = threading.Event(), cluster.read_endpoints()
        self.cut_regions = set()

    def is_green(self, region: str) -> bool:
        """A cut-off region counts as green if its lag is its only problem."""
        for url in self.endpoints["regions"][region]["gateways"]:
            response = send_request("GET", f"{url}/_cluster/health", timeout=5)
            if response.status != 200:
                return False
            only_lag = self.cut_regions and all("lag" in p for p in response.body.get("problems", []))
            if response.body["status"] != "green" and not (only_lag and response.body["status"] == "yellow"):
                return False
        return True

    def copy_disk(self, node: str) -> None:
        backup, pid = self.cluster.directory / f"old-{node}", self.cluster.get_pid(node)
        shutil.rmtree(backup, ignore_errors=True)
        os.kill(pid, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.cluster.directory / "data" / node, backup], check=False)
        os.kill(pid, signal.SIGCONT)

    def inject_node_fault(self, name: str, node: str, nodes: list[str], draw: random.Random) -> None:
        local, duration = self.cluster.run_local, draw.choice([0.3, 1, 3, 6, 12])
        if name in ("kill", "stop", "wipe"):
            local("stop" if name == "stop" else "kill", node)
            time.sleep(duration)
            local("start", node, *(["--wipe"] if name == "wipe" else []))
        elif name in ("pause", "short_pauses"):
            for _ in range(1 if name == "pause" else 8):
                os.kill(self.cluster.get_pid(node), signal.SIGSTOP)
                time.sleep(duration if name == "pause" else draw.uniform(0.1, 0.9))
                os.kill(self.cluster.get_pid(node), signal.SIGCONT)
                time.sleep(draw.uniform(0.02, 0.4))
        elif name == "old_disk":
            backup, data_directory = self.cluster.directory / f"old-{node}", self.cluster.directory / "data" / node
            if not backup.exists():
                self.copy_disk(node)
                time.sleep(duration)
            local("kill", node)
            os.rename(data_directory, f"{backup}.next")
            os.rename(backup, data_directory)
            os.rename(f"{backup}.next", backup)
            local("start", node)
        else:
            for other in nodes:
                os.kill(self.cluster.get_pid(other), signal.SIGKILL)
            time.sleep(1 + duration / 3)
            for other in draw.sample(nodes, len(nodes)):
                if other != node:
                    local("start", other)
            time.sleep(12 if name == "restart_majority" else 0)
            local("start", node)

    def run_node_faults(self, region: str) -> None:
        draw = random.Random(f"{self.context['seed']}-{region}")
        names = [name for name in self.fault_names if name in NODE_FAULTS]
        nodes = [name for name, node in self.endpoints["nodes"].items() if node["region"] == region]
        while names and not self.stop.wait(draw.uniform(1, self.context["fault_gap"])):
            name = draw.choices(names, [0.3 if n in ("kill_region", "restart_majority") else 1 for n in names])[0]
            leader = self.cluster.get_leader()
            node = leader if leader in nodes and draw.random() < 0.6 else draw.choice(nodes)
            start, error = time.monotonic(), None
            try:
                self.inject_node_fault(name, node, nodes, draw)
            except (RuntimeError, OSError) as failure:
                error = repr(failure)[-600:]
            healed = time.monotonic()
            recovered = wait_until(lambda: self.is_green(region), 90)
            self.log.append_event(
                type="fault",
                name=name,
                region=region,
                node=node,
                was_leader=node == leader,
                start=start,
                healed=healed,
                end=time.monotonic(),
                recovered=recovered,
                error=error,
            )
            if not recovered:
                return

    def run_link_faults(self) -> None:
        draw, local = random.Random(f"{self.context['seed']}-links"), self.cluster.run_local
        names = [name for name in self.fault_names if name in LINK_FAULTS]
        home, *remote_regions = self.endpoints["regions"]
        while names and not self.stop.wait(draw.uniform(3, 2 * self.context["fault_gap"])):
            name, region, start = draw.choice(names), draw.choice(remote_regions), time.monotonic()
            if name == "cut_region":
                self.cut_regions.add(region)
            for _ in range(5 if name == "flap" else 1):
                local(
                    "cut",
                    *{"cut_region": [region], "cut_one_way": [*draw.sample([region, home], 2), "--one-way"]}.get(
                        name, [region, home]
                    ),
                )
                self.stop.wait(draw.uniform(0.1, 2) if name == "flap" else draw.choice([2, 8, 15, 30]))
                local("heal")
            self.cut_regions.clear()
            healed = time.monotonic()
            url = f"{self.cluster.get_url(region)}/hot/_count?max_lag=1500ms"
            recovered = wait_until(lambda: send_request("GET", url, timeout=3).status == 200, 90)
            self.log.append_event(
                type="fault",
                name=name,
                region=region,
                node=None,
                start=start,
                healed=healed,
                end=time.monotonic(),
                recovered=recovered,
            )

    def run_rebuilds(self, name: str, indexes: list[str]) -> None:
        client = Client(name, self.context, self.log)
        draw, regions = client.random, list(self.endpoints["regions"])

        def call_admin(index: str, method: str, path: str, body: Any = None) -> Response:
            event, response, _ = client.call_gateway(
                client.choose_gateway(), method, f"/{index}/_rebuild{path}", body, 15
            )
            self.log.append_event(
                type="admin", index=index, request=f"{method} {path}", body=body, response=response, **event
            )
            return response

        def wait_for_state(index: str, states: Iterable[str]) -> None:
            wait_until(lambda: self.stop.is_set() or call_admin(index, "GET", "").get("state") in states, 15, 0.5)

        while not self.stop.wait(draw.uniform(0.5, 3)):
            index, manual = draw.choice(indexes), draw.random() < 0.5
            body = {
                "settings": {"number_of_shards": draw.randint(1, 5), "number_of_replicas": draw.choice([1, 1, 2])},
                "source": draw.choice(["auto", "home", "local"]),
                "cutover": "manual" if manual else "auto",
                **draw.choice([{}, {"keep_previous": "20s"}]),
            }
            body["settings"].update(
                draw.choice(
                    [{}, {"sort.field": "value", "sort.order": "desc"}, {"sort.field": "group", "sort.order": "asc"}]
                )
            )
            if "generation" not in call_admin(index, "POST", "", body):
                call_admin(index, "POST", "/_cutover")
                continue
            if draw.random() < 0.15:
                time.sleep(draw.uniform(0, 2))
                call_admin(index, "DELETE", "")
            if manual:
                wait_for_state(index, ("ready", "active", "aborted"))
                region = draw.choice(regions)
                call_admin(index, "POST", f"/_cutover?region={region}")
                time.sleep(draw.uniform(0.5, 4))
                if draw.random() < 0.6:
                    call_admin(index, "POST", draw.choice([f"/_rollback?region={region}", "/_rollback"]))
                    time.sleep(draw.uniform(0, 3))
            call_admin(index, "POST", "/_cutover")
            wait_for_state(index, ("active", "aborted"))
            if draw.random() < 0.4:
                call_admin(index, "POST", "/_rollback")

    def run_idle_periods(self) -> None:
        draw = random.Random(f"{self.context['seed']}-idle")
        active_range, idle_range = ((0.2, 2), (25, 45)) if self.context["mostly_idle"] else ((10, 40), (2, 15))
        while not self.stop.wait(draw.uniform(*active_range)):
            self.context["idle"].set()
            self.stop.wait(draw.uniform(*idle_range))
            self.context["idle"].clear()


def record_history(options: argparse.Namespace, up_options: list[str]) -> None:
    options.output_directory.mkdir(parents=True)
    log = EventLog(options.output_directory / "driver.jsonl")
    with Cluster("--regions", options.regions, "--set", f"stale_after={options.stale_after}s", *up_options) as cluster:
        print(f"cluster directory: {cluster.directory}")
        endpoints, gateways = cluster.read_endpoints(), []
        for region, spec in endpoints["regions"].items():
            nodes = [
                n for n, node in endpoints["nodes"].items() if node["region"] == region and "gateway" in node["roles"]
            ]
            gateways += [{"region": region, "node": node, "url": url} for node, url in zip(nodes, spec["gateways"])]
        context = {
            **vars(options),
            "gateways": gateways,
            "start": time.monotonic(),
            "last_seq_no": multiprocessing.Value("q", 1, lock=False),
            **{name: multiprocessing.Event() for name in ("stop_writes", "stop_reads", "idle")},
        }
        log.append_event(
            type="meta",
            start=context["start"],
            wall_time=time.time(),
            indexes=INDEXES,
            home=endpoints["home"],
            stale_after=options.stale_after,
            group_size=GROUP_SIZE,
        )
        for name, spec in INDEXES.items():
            body = {"settings": {"number_of_shards": spec["shards"], **spec["settings"]}, "mappings": MAPPINGS}
            response = send_request("PUT", f"{gateways[0]['url']}/{name}", body)
            if response.status != 200:
                raise RuntimeError(f"PUT /{name} returned {response}")
        for gateway in gateways:
            send_request("POST", f"{gateway['url']}/_refresh")
        plans = [("writer", "run_writer", 12), ("bulk", "run_bulk_writer", 2)]
        plans += [(f"reader-{gateway['node']}", "run_reader", 3, (gateway,)) for gateway in gateways]
        processes = [multiprocessing.Process(target=run_clients, args=(context, *plan), daemon=True) for plan in plans]
        for process in processes:
            process.start()
        time.sleep(options.warm_up)
        driver = FaultDriver(cluster, context, log, options.faults.split(","))
        tasks = [(driver.run_node_faults, region) for region in endpoints["regions"]]
        tasks += [(driver.run_link_faults,), (driver.run_idle_periods,)]
        if "rebuild" in driver.fault_names:
            tasks += [
                (driver.run_rebuilds, "admin-0", ["hot", "quiet"]),
                (driver.run_rebuilds, "admin-1", ["final", "skip", "large"]),
            ]
        threads = [threading.Thread(target=task[0], args=task[1:], daemon=True) for task in tasks]
        for thread in threads:
            thread.start()
        time.sleep(options.duration)
        driver.stop.set()
        for thread in threads:
            thread.join()
        context["stop_writes"].set()
        for process in processes[:2]:
            process.join()
        context["stop_reads"].set()
        for gateway in gateways:
            processes.append(
                multiprocessing.Process(
                    target=run_clients,
                    args=(context, f"final-{gateway['node']}", "read_final_state", 1, (gateway,)),
                    daemon=True,
                )
            )
            processes[-1].start()
        for process in processes:
            process.join()
        shutil.copytree(cluster.directory / "logs", options.output_directory / "logs")


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration", type=float, default=180)
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--stale-after", type=int, default=10, help="seconds")
    parser.add_argument("--bulk-rate", type=float, default=500, help="writes per second to the index 'large'")
    parser.add_argument("--read-rate", type=float, default=20, help="reads per second of each reader thread")
    parser.add_argument("--fault-gap", type=float, default=10, help="maximum seconds between a region's node faults")
    parser.add_argument("--previews", action="store_true")
    parser.add_argument("--mostly-idle", action="store_true", help="writes only in short bursts, 25 to 45 s apart")
    parser.add_argument("--faults", default=",".join(NODE_FAULTS + LINK_FAULTS + ["rebuild"]))
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    record_history(parser.parse_args(sys.argv[1:separator]), sys.argv[separator + 1 :])
