"""Runs history_recorder's clients on a cluster with leaf relays, beside clients that check further promises inline.

Arguments: OUTPUT_DIRECTORY SEED DURATION FAULTS [KEY=VALUE...]. FAULTS is a list of kill, pause, wipe, partition and
outage. Afterwards, run history_checker.py on OUTPUT_DIRECTORY. The inline rules print lines that start with VIOLATION:
RD-13, CL-06, SE-15, SE-16, WR-13, WR-14, and a model of the control of rebuilds (RB-02 to RB-06, RB-11, RB-13).
"""

import argparse, itertools, json, random, shutil, signal, sys, threading, time
from collections import Counter
from pathlib import Path
from typing import Any

import history_recorder as recorder
from harness import Response, send_request, wait_until
from partition_support import (
    ALL_ROLES,
    REGION_ROLES,
    PartitionedCluster,
    create_nodes,
    enter_network_namespace,
    get_region,
)

enter_network_namespace()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
OUTPUT, SEED, DURATION, FAULTS = sys.argv[1:5]
REGIONS = ["east", "west"]
MAPPINGS = {"properties": {"tag": {"type": "keyword"}, "value": {"type": "long"}}}
check_counts: Counter = Counter()


class LeafCluster(PartitionedCluster):
    def __init__(self, *_: Any) -> None:
        nodes = {
            **create_nodes("east", ALL_ROLES),
            **create_nodes("west", "relay", 3, "v"),
            **create_nodes("west", REGION_ROLES),
        }
        super().__init__(nodes, {"stale_after": "10s", **dict(argument.split("=") for argument in sys.argv[5:])})

    def read_endpoints(self) -> dict:
        return {
            "home": "east",
            "regions": {r: {"gateways": [self.get_url(n) for n in self.list_nodes("gateway", r)]} for r in REGIONS},
            "nodes": {n: {"region": get_region(n), "roles": r} for n, r in self.roles_by_node.items()},
        }


def check_rule(rule: str, condition: bool, detail: Any) -> None:
    check_counts[rule] += 1
    if not condition:
        print(f"VIOLATION {time.strftime('%T')} {rule}: {str(detail)[:700]}")


class CatalogDriver(recorder.FaultDriver):
    def call_gateway(self, method: str, path: str, body: Any = None, region: str | None = None) -> Response:
        while True:
            node = random.choice(self.cluster.list_nodes("gateway", region))
            response = send_request(method, self.cluster.get_url(node) + path, body, 70)
            if response.status or "Refused" not in response.body:
                self.log.append_event(
                    type="catalog",
                    time=time.strftime("%T"),
                    node=node,
                    request=f"{method} {path}",
                    status=response.status,
                    response=str(response.body)[:300],
                )
                return response

    def run_link_faults(self) -> None:
        cluster, draw = self.cluster, random.Random(SEED)
        while not self.stop.wait(draw.uniform(3, 7)):
            kind, node, start = (
                draw.choice(FAULTS.split(",")),
                draw.choice(cluster.list_nodes() + [cluster.find_leader() or "east-1"] * 2),
                time.monotonic(),
            )
            if kind == "pause":
                cluster.processes[node].send_signal(signal.SIGSTOP)
            elif kind == "partition":
                cluster.cut_links([node], draw.sample(cluster.list_nodes(), 4), one_way=draw.random() < 0.3)
            elif kind == "outage":
                cluster.cut_links(*(cluster.list_nodes(region=region) for region in REGIONS))
            else:
                cluster.kill_node(node)
            time.sleep(draw.choice([1, 4, 9]))
            if kind == "wipe":
                shutil.rmtree(cluster.directory / "data" / node)
            if kind in ("kill", "wipe"):
                cluster.start_node(node)
            cluster.processes[node].send_signal(signal.SIGCONT)
            cluster.heal_links()
            healed = time.monotonic()
            recovered = wait_until(lambda: all(map(self.is_green, REGIONS)), 70)
            print(
                time.strftime("%T"),
                kind,
                node,
                f"{recovered=} in {time.monotonic() - healed:.1f} s",
                [n for n, p in cluster.processes.items() if p.poll() is not None],
            )
            self.log.append_event(
                type="fault",
                name="cut_region" if kind == "outage" else kind,
                region="west" if kind == "outage" else get_region(node),
                node=node,
                start=start,
                healed=healed,
                end=time.monotonic(),
                recovered=recovered,
            )
            if not recovered:
                print([self.call_gateway("GET", "/_cluster/health", region=region).body for region in REGIONS])
                return

    def read_scroll(self, index: str, region: str, between_pages: Any) -> list[str] | None:
        """Returns the sorted ids, or None after a failed page."""
        body = {"size": 700, "sort": random.choice(["_doc", "tag", {"value": "desc"}])}
        response, ids = self.call_gateway("POST", f"/{index}/_search?scroll=20s", body, region), []
        between_pages()
        while response.status == 200 and response.body["hits"]["hits"]:
            ids += [hit["_id"] for hit in response.body["hits"]["hits"]]
            response = self.call_gateway(
                "POST", "/_search/scroll", {"scroll_id": response.body["_scroll_id"], "scroll": "20s"}, region
            )
        if response.status != 200:
            return None
        self.call_gateway("DELETE", "/_search/scroll", {"scroll_id": response.body["_scroll_id"]}, region)
        return sorted(ids)

    def check_index_life_cycle(self, index: str, region: str) -> None:
        call = self.call_gateway
        created = call(
            "PUT",
            f"/{index}",
            {
                "settings": {"number_of_shards": random.randint(1, 3)},
                "mappings": MAPPINGS,
                "aliases": {f"{index}-alias": {}},
            },
            region,
        )
        check_rule("WR-02 refused creation", created.status not in (400, 404), created.body)
        if created.status != 200 or not created.body["shards_acknowledged"]:
            return
        counted = call("GET", f"/{index}-alias/_count", region=region)
        check_rule("RD-13 creation", counted.status != 404, counted.body)
        ids = range(4200)
        bulk = call(
            "POST",
            f"/{index}-alias/_bulk?timeout={random.choice(['900ms', '30s', '30s'])}",
            "".join(f'{{"create":{{"_id":"{i}"}}}}\n{json.dumps({"tag": f"t{i % 3}", "value": i % 7})}\n' for i in ids),
        )
        if bulk.status != 200:
            return
        statuses = [item["create"]["status"] for item in bulk.body["items"]]
        check_rule("WR-05 one execution", 409 not in statuses, Counter(statuses))
        if bulk.body["errors"]:
            unsent_start = (next(i for i in ids if statuses[i] != 201) // 2000 + 1) * 2000
            check_rule("WR-14 unsent items", set(statuses[unsent_start:]) <= {429}, Counter(statuses))
            time.sleep(1)
        if call("POST", f"/{index}/_refresh", region=region).status != 200:
            return
        deletions = []
        scrolled = self.read_scroll(
            index,
            region,
            lambda: deletions.append(
                call(
                    "POST", f"/{index}-alias/_delete_by_query?refresh=true", {"query": {"term": {"tag": "t0"}}}, region
                )
            ),
        )
        if scrolled is None:
            return
        saved, possible = ({str(i) for i in ids if statuses[i] in accepted} for accepted in ((201,), (201, 503, 504)))
        check_rule(
            "SE-15 scroll",
            saved <= set(scrolled) <= possible and len(set(scrolled)) == len(scrolled),
            (index, len(scrolled), Counter(statuses)),
        )
        if deletions[0].status == 200 and not deletions[0].body["timed_out"]:
            expected, actual = [i for i in scrolled if int(i) % 3], self.read_scroll(index, region, lambda: None)
            check_rule(
                "SE-16 delete by query",
                actual in (None, expected) and deletions[0].body["deleted"] == len(scrolled) - len(expected),
                (index, deletions[0].body),
            )
        check_rule("SE-16 conflict without a change", deletions[0].status != 409, deletions[0].body)

    def run_index_life_cycles(self) -> None:
        for number in itertools.takewhile(lambda _: not self.stop.wait(2), itertools.count()):
            index, region = f"temporary-{number}", random.choice(REGIONS)
            self.check_index_life_cycle(index, region)
            if self.call_gateway("DELETE", f"/{index}", region=region).body == {"acknowledged": True}:
                counted = self.call_gateway("GET", f"/{index}-alias/_count", region=region)
                check_rule("RD-13 deletion", counted.status != 200, counted.body)

    def run_replica_changes(self) -> None:
        while not self.stop.wait(random.uniform(1, 6)):
            self.call_gateway(
                "PUT",
                f"/{random.choice(list(recorder.INDEXES))}/_settings",
                {"number_of_replicas": random.choice([1, 2])},
            )

    def check_layouts(self, rule: str, expected: dict[str, tuple[int, int]], timeout: float) -> None:
        """expected has the generation and the shard count of each region."""
        actual = {}

        def has_layouts() -> bool:
            for region in REGIONS:
                response = self.call_gateway("GET", "/hot/_count", region=region)
                if response.status == 200:
                    actual[region] = (response.body["_replication"]["generation"], response.body["_shards"]["total"])
            return actual.items() <= expected.items() and (timeout == 0 or len(actual) == len(REGIONS))

        check_rule(rule, wait_until(has_layouts, timeout), (actual, expected))

    def check_canary(self) -> None:
        """Raises ConnectionError at the first request with an unknown outcome."""

        def call_rebuild(method: str, path: str, expected_status: int, body: Any = None) -> Any:
            response = self.call_gateway(method, f"/hot/_rebuild{path}", body)
            if response.status in (0, 503, 504):
                raise ConnectionError(path)
            check_rule("RB status", response.status == expected_status, (method, path, response.body))
            return response.body

        def wait_for_state(state: str) -> None:
            check_rule(
                f"RB-04 {state}",
                wait_until(
                    lambda: (r := self.call_gateway("GET", "/hot/_rebuild")).status == 200 and r.body["state"] == state,
                    70,
                    0.4,
                ),
                "timeout of 70 s",
            )

        before = self.call_gateway("GET", "/hot/_count?max_lag=500ms")
        if before.status != 200:
            raise ConnectionError("/hot/_count")
        old = (before.body["_replication"]["generation"], before.body["_shards"]["total"])
        shard_count = old[1] % 4 + 1
        number = call_rebuild(
            "POST",
            "",
            202,
            {
                "settings": {"number_of_shards": shard_count},
                "cutover": "manual",
                "keep_previous": "1h",
                "source": random.choice(["home", "local"]),
            },
        )["generation"]
        call_rebuild("POST", "", 409, {})
        wait_for_state("ready")
        self.check_layouts("RB-05 pending", dict.fromkeys(REGIONS, old), 0)
        canary, other = random.sample(REGIONS, 2)
        call_rebuild("POST", f"/_cutover?region={canary}", 200)
        self.check_layouts("RB-05 canary", {canary: (number, shard_count), other: old}, 60)
        call_rebuild("DELETE", "", 409)
        call_rebuild("POST", f"/_rollback?region={other}", 409)
        endings = ["cutover", "rollback", "both"]
        if random.random() < 0.6:
            call_rebuild("POST", f"/_rollback?region={canary}", 202)
            old, number, endings = (number + 1, old[1]), number + 2, endings + ["abort"]
            if random.random() < 0.5:
                self.check_layouts("RB-13 regional rollback", dict.fromkeys(REGIONS, old), 60)
        ending = random.choice(endings)
        if ending == "abort":
            call_rebuild("DELETE", "", 200)
            self.check_layouts("RB-06 abort", dict.fromkeys(REGIONS, old), 60)
        if ending in ("cutover", "both"):
            call_rebuild("POST", "/_cutover", 200)
            wait_for_state("active")
            self.check_layouts("RB-04 active layouts", dict.fromkeys(REGIONS, (number, shard_count)), 0)
        if ending in ("rollback", "both"):
            call_rebuild("POST", "/_rollback", 202)
            wait_for_state("active")
            self.check_layouts("RB-11 rollback", dict.fromkeys(REGIONS, (number + 1, old[1])), 0)

    def run_canaries(self) -> None:
        def finish_rebuild() -> bool:
            self.call_gateway("POST", "/hot/_rebuild/_cutover")
            response = self.call_gateway("GET", "/hot/_rebuild")
            return response.status == 404 or (
                response.status == 200 and response.body["state"] in ("active", "aborted")
            )

        while not self.stop.wait(1):
            try:
                self.check_canary()
            except ConnectionError:
                wait_until(finish_rebuild, 70, 1)

    def run_idle_periods(self) -> None:
        threads = [
            threading.Thread(target=task)
            for task in (
                super().run_idle_periods,
                self.run_index_life_cycles,
                self.run_replica_changes,
                self.run_canaries,
            )
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


recorder.Cluster, recorder.FaultDriver = LeafCluster, CatalogDriver
recorder.record_history(
    argparse.Namespace(
        output_directory=Path(OUTPUT),
        duration=float(DURATION),
        warm_up=5,
        seed=int(SEED),
        regions=0,
        stale_after=10,
        bulk_rate=150,
        read_rate=5,
        fault_gap=5,
        previews=True,
        mostly_idle=False,
        faults="",
    ),
    [],
)
print(dict(check_counts))
