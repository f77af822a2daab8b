"""Records clients during one scripted sequence of faults, and checks the record; see final-promise-check.md.

Usage: PYTHONPATH=rig/scripts/repro final-promise-check.py SCENARIO OUTPUT_DIRECTORY FIRST_PORT, or --check DIRECTORY

Adds attribute updates, increments, the change feed and `_verify` to history_recorder.py and history_checker.py.
"""

import bisect
import json
import multiprocessing
import os
import shutil
import signal
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import history_recorder as recorder
from harness import Cluster, send_request, wait_until
from history_checker import Checker, load_events
from library_support import delete_ack_marker, is_running
from operator_support import get_nodes, kill_nodes, log_step, run_membership_command, run_parallel, start_nodes

EAST, WEST, EU = "us-east", "us-west", "eu"
HOME_NODES = ["us-east-1", "us-east-2", "us-east-3"]
LOG_NODES = ["us-east-1", "us-east-2", "us-west-1", "us-west-2", "eu-1"]
for unused_index in ("skip", "quiet", "large"):
    del recorder.INDEXES[unused_index]
recorder.INDEXES["hot"].update(shards=2, id_count=80)
recorder.INDEXES["final"].update(shards=1, id_rate=2)
# With `patch` unmapped and in every source, a partial update is an attribute update.
del recorder.MAPPINGS["properties"]["patch"]
recorder.MAPPINGS["dynamic"] = False
create_operation = recorder.Client.create_operation


def create_patchable_operation(client, index, last_results):
    operation = create_operation(client, index, last_results)
    if "source" in operation:
        operation["source"]["patch"] = operation["source"]["token"]
    return operation


def run_incrementer(client):
    while not client.context["stop_writes"].wait(0.1):
        body = {"script": "ctx._source.views++"}
        event, response, _ = client.call_gateway(client.choose_gateway(), "POST", "/counter/_update/1", body, 15)
        client.log.append_event(type="increment", version=response.get("_version"), **event)


def run_feed_consumer(client):
    """Sends each request to a random gateway, and then reads that region's watermark."""
    query = "after_seq_no=0"
    while not client.context["stop_reads"].wait(0.2):
        gateway = client.choose_gateway()
        event, page, _ = client.call_gateway(gateway, "GET", f"/hot/_changes?{query}", timeout=4)
        if event["status"] == 200:
            _, count, _ = client.call_gateway(gateway, "GET", "/hot/_count", timeout=4)
            watermark = count["_replication"]["watermark"] if "count" in count else None
            client.log.append_event(type="feed", query=query, page=page, next_watermark=watermark, **event)
            query = f"cursor={page['cursor']}"
        else:
            client.log.append_event(type="feed_error", **event)
            query = "" if event["status"] == 410 else query


recorder.Client.create_operation = create_patchable_operation
recorder.Client.run_incrementer = run_incrementer
recorder.Client.run_feed_consumer = run_feed_consumer


class Run:
    def __init__(self, cluster, context, log, control_port, stop_rebuilds):
        self.stop_rebuilds = stop_rebuilds
        self.cluster, self.context, self.log, self.control_port = cluster, context, log, control_port

    def send_link_command(self, action, source="*", target="*", one_way=False):
        """Does what `local cut` and `local heal` do, without the start of a JVM."""
        command = {"action": action, "sourceRegion": source, "targetRegion": target, "oneWay": one_way}
        with socket.create_connection(("127.0.0.1", self.control_port), 30) as connection:
            loss = {"packetRatio": 0, "queueMicros": 0}
            connection.sendall(json.dumps({**command, "bitsPerSecond": 0, "loss": loss}).encode())
            connection.shutdown(socket.SHUT_WR)
            assert connection.recv(100) == b"applied"

    def list_urls(self, region):
        return [gateway["url"] for gateway in self.context["gateways"] if gateway["region"] == region]

    def is_green(self):
        responses = [send_request("GET", f"{g['url']}/_cluster/health", timeout=3) for g in self.context["gateways"]]
        self.problems = [r.body.get("problems") if r.status else r.body for r in responses]
        return all(r.status == 200 and r.body["status"] == "green" for r in responses)

    def require_write(self, url, description):
        start = time.monotonic()
        is_saved = wait_until(lambda: send_request("PUT", f"{url}/counter/_doc/2", {}, 5).status in (200, 201), 25)
        log_step(f"{description}: saved={is_saved} after {time.monotonic() - start:.1f} s")
        self.log.append_event(type="probe", description=description, is_saved=is_saved)

    @contextmanager
    def record_fault(self, name, region=EAST, timeout=45):
        start = time.monotonic()
        log_step(f"{name} begins at {start - self.context['start']:.0f}")
        yield
        healed = time.monotonic()
        recovered = not timeout or wait_until(self.is_green, timeout, 1)
        log_step(f"{name}: recovered={recovered} {'' if recovered else self.problems}")
        times = {"start": start, "healed": healed, "end": time.monotonic()}
        self.log.append_event(type="fault", name=name, region=region, node=None, recovered=recovered, **times)

    def copy_disk(self, node):
        pid, directory = self.cluster.get_pid(node), self.cluster.directory
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(directory / "data" / node, directory / "old" / node)
        os.kill(pid, signal.SIGCONT)

    def replace_disk(self, node, old_part=None):
        """Empties the disk, copies `old_part` of the earlier copy onto it, and removes the marker as a reboot does."""
        data_directory = self.cluster.directory / "data" / node
        shutil.rmtree(data_directory)
        delete_ack_marker(self.cluster, node)
        if old_part is not None:
            shutil.copytree(self.cluster.directory / "old" / node / old_part, data_directory / old_part)

    def move_home(self, region, via):
        url = f"{self.list_urls(via)[-1]}/_cluster/regions/{region}/_move_home?timeout=10s"
        log_step(f"move to {region}: {send_request('POST', url, timeout=12)[:2]}")

    def flap_links(self, source, target, one_way, periods):
        for period in periods:
            self.send_link_command("CUT", source, target, one_way)
            time.sleep(period)
            self.send_link_command("HEAL")
            time.sleep(period)

    def add_spare(self, node, *options):
        """Leaves `node` as a spare log node, by replacing it once."""
        self.cluster.run_local("add", node, "--region", EAST, "--roles", "log", *options)
        run_membership_command(self.cluster, "add", node)
        time.sleep(5)
        settings = {"persistent": {"placement.replace_after": "2s"}}
        send_request("PUT", f"{self.list_urls(EAST)[0]}/_cluster/settings", settings)
        kill_nodes(self.cluster, [node])
        assert self.wait_for_spare_state(node, True)
        start_nodes(self.cluster, [node])
        wait_until(lambda: not get_nodes(self.list_urls(EAST)[-1]).get(node, {"lost": True})["lost"], 40)

    def wait_for_spare_state(self, node, expected):
        url = self.list_urls(EAST)[-1]
        result = wait_until(lambda: get_nodes(url).get(node, {}).get("spare_log_node") == expected, 40, 0.02)
        log_step(f"{node} spare={expected}: {result}")
        return result


def run_flapping(run):
    for node in HOME_NODES[:2]:
        run.copy_disk(node)
    with run.record_fault("flap_home", timeout=0):
        run.flap_links(EAST, "*", False, [0.5] * 8 + [1] * 4 + [1.6] * 3)
    with run.record_fault("flap_one_way_during_move"):
        threading.Thread(target=run.move_home, args=(WEST, EU)).start()
        run.flap_links("*", WEST, True, [0.5] * 4 + [1.5] * 3)
        threading.Thread(target=run.move_home, args=(EAST, WEST)).start()
        run.flap_links(EAST, "*", True, [0.5] * 4 + [1.5] * 3)
    with run.record_fault("cut_home_from_west_only"):
        run.send_link_command("CUT", EAST, WEST)
        time.sleep(6)
        run.require_write(run.list_urls(WEST)[0], "west without a link to home")
        run.send_link_command("HEAL")
    with run.record_fault("both_home_logs_old_while_cut_off", timeout=60):
        kill_nodes(run.cluster, HOME_NODES)
        run.send_link_command("CUT", EAST)
        run.require_write(run.list_urls(WEST)[0], "home destroyed")
        run.replace_disk("us-east-1", "")
        run.replace_disk("us-east-2", "log")
        run.replace_disk("us-east-3")
        start_nodes(run.cluster, HOME_NODES)
        time.sleep(6)
        run.flap_links(EAST, "*", False, [1] * 3)


def run_home_loss_during_replacement(run):
    run.add_spare("us-east-4")
    run.copy_disk("us-east-2")
    count = sum(run.cluster.read_log(node).count("changing the members") for node in LOG_NODES)
    with run.record_fault("home_lost_during_replacement", timeout=60):
        kill_nodes(run.cluster, ["us-east-1"])
        assert run.wait_for_spare_state("us-east-4", False)
        wait_until(
            lambda: sum(run.cluster.read_log(n).count("changing the members") for n in LOG_NODES) > count, 10, 0.02
        )
        time.sleep(0.15)
        kill_nodes(run.cluster, ["us-east-2", "us-east-3", "us-east-4"])
        for region in (WEST, EU):
            run.require_write(run.list_urls(region)[0], f"{region} after the loss")
        log_step(str({n: (s["spare_log_node"], s["lost"]) for n, s in get_nodes(run.list_urls(WEST)[0]).items()}))
        run.move_home(WEST, EU)
        time.sleep(5)
        kill_nodes(run.cluster, ["us-west-1"])
        time.sleep(2)
        start_nodes(run.cluster, ["us-west-1"])
        for region in (WEST, EU):
            run.require_write(run.list_urls(region)[0], f"{region} after a restart of us-west-1")
        run.replace_disk("us-east-2", "log")
        run.replace_disk("us-east-3")
        run.replace_disk("us-east-4")
        # Rebuilds and ten nodes saturate four cores, which delays the recovery.
        run.stop_rebuilds()
        start_nodes(run.cluster, [*HOME_NODES, "us-east-4"])


def run_replacements(run):
    run.add_spare("us-east-4", "--zone", "a")
    member, spare, url = "us-east-1", "us-east-4", run.list_urls(EAST)[-1]
    for delay, victim in [(0, "successor"), (0.4, "us-east-2"), (0.9, "successor"), (0.1, "us-east-2")]:
        if time.monotonic() - run.context["start"] > 150:
            break
        with run.record_fault(f"replacement_{victim}_{delay}"):
            shutil.rmtree(run.cluster.directory / "old", ignore_errors=True)
            run.copy_disk(member)
            kill_nodes(run.cluster, [member])
            assert run.wait_for_spare_state(spare, False)
            time.sleep(delay)
            victim = spare if victim == "successor" else victim
            kill_nodes(run.cluster, [victim])
            if victim == spare:
                run.require_write(url, "zone a is lost during the replacement")
            start_nodes(run.cluster, [victim])
            run.require_write(url, f"{victim} has restarted")
            run.replace_disk(member, "")
            start_nodes(run.cluster, [member])
        wait_until(lambda: not any(node["lost"] for node in get_nodes(url).values()), 20)
        member, spare = (spare, member) if get_nodes(url)[member]["spare_log_node"] else (member, spare)


def run_default_layout(run):
    time.sleep(15)
    with run.record_fault("cut_region", WEST, timeout=60):
        run.send_link_command("CUT", WEST)
        time.sleep(25)
        with run.record_fault("kill_leader", timeout=0):
            leader = run.cluster.get_leader()
            kill_nodes(run.cluster, [leader])
            start_nodes(run.cluster, [leader], "--wipe")
        time.sleep(35)
        run.send_link_command("HEAL")
    time.sleep(20)


def create_settings(*settings):
    return [argument for setting in settings for argument in ("--set", setting)]


TIMERS = create_settings("timer_scale=" + os.environ.get("TIMER_SCALE", "1"), "raft.election_timeout=400ms")
LOG_REGIONS = ["--regions", 3, "--log-regions", 3, "--rtt", "80ms..130ms", *create_settings("stale_after=10s")]
UNRELIABLE_CHANNEL = ["--reorder", 0.05, "--duplicate", 0.05, "--drop", 0.01]
SMALL_RETENTION = create_settings("channel.retention_bytes=128kb", "raft.retention_bytes=256kb")
SCENARIOS = {
    "flapping": (run_flapping, 10, LOG_REGIONS),
    "home_loss": (run_home_loss_during_replacement, 10, LOG_REGIONS),
    "replacements": (run_replacements, 60, ["--regions", 1, "--zones", 3]),
    "default": (run_default_layout, 60, ["--regions", 2, "--rtt", "250ms", *UNRELIABLE_CHANNEL, *SMALL_RETENTION]),
}


def sample_cpu(log):
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    while True:
        rows = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.split()[0] in names]
        log.append_event(
            type="cpu", time=time.monotonic(), total=sum(map(sum, rows)), idle=sum(r[3] + r[4] for r in rows)
        )
        time.sleep(10)


def record_scenario(name, output_directory, first_port):
    inject_faults, stale_after, options = SCENARIOS[name]
    output_directory.mkdir(parents=True)
    log = recorder.EventLog(output_directory / "driver.jsonl")
    with Cluster(*options, *TIMERS, "--first-port", first_port) as cluster:
        gateways = [
            {"region": region, "node": f"{region}-{i + 2}", "url": url}
            for region, spec in cluster.read_endpoints()["regions"].items()
            for i, url in enumerate(spec["gateways"])
        ]
        context = {"seed": int(time.time()), "output_directory": output_directory, "gateways": gateways}
        context.update(
            read_rate=24 / len(gateways), previews=False, last_seq_no=multiprocessing.Value("q", 1, lock=False)
        )
        context.update({event: multiprocessing.Event() for event in ("stop_writes", "stop_reads", "idle")})
        url = gateways[0]["url"]
        for index, spec in {**recorder.INDEXES, "counter": {"shards": 1, "settings": {}}}.items():
            settings = {"number_of_shards": spec["shards"], **spec["settings"]}
            response = send_request("PUT", f"{url}/{index}", {"settings": settings, "mappings": recorder.MAPPINGS})
            assert response.status == 200, response
        assert send_request("PUT", f"{url}/counter/_doc/1", {"views": 0}).status == 201
        for gateway in gateways:
            send_request("POST", f"{gateway['url']}/_refresh")
        context["start"] = time.monotonic()
        meta = {"indexes": recorder.INDEXES, "home": EAST, "stale_after": stale_after}
        log.append_event(type="meta", start=context["start"], group_size=recorder.GROUP_SIZE, **meta)
        plans = [("writer", "run_writer", 2), ("counter", "run_incrementer", 2)]
        plans += [("feed", "run_feed_consumer", 1)]
        plans += [(f"reader-{gateway['node']}", "run_reader", 1, (gateway,)) for gateway in gateways]
        processes = [
            multiprocessing.Process(target=recorder.run_clients, args=(context, *plan), daemon=True) for plan in plans
        ]
        for process in processes:
            process.start()
        threading.Thread(target=sample_cpu, args=(log,), daemon=True).start()
        driver = recorder.FaultDriver(cluster, context, log, [])
        threading.Thread(target=driver.run_rebuilds, args=("admin", list(recorder.INDEXES)), daemon=True).start()
        try:
            time.sleep(6)
            inject_faults(Run(cluster, context, log, first_port, driver.stop.set))
            time.sleep(3)
            driver.stop.set()
            context["stop_writes"].set()
            for process in processes[:2]:
                process.join()
            run_parallel(lambda gateway: recorder.Client("final", context, log).read_final_state(gateway), gateways)
            for gateway in gateways:
                log.append_event(type="counter", body=send_request("GET", f"{gateway['url']}/counter/_doc/1").body)
            for index in recorder.INDEXES:
                log.append_event(type="verify", body=send_request("POST", f"{url}/{index}/_verify?timeout=8s").body)
            log_step(f"exited: {[n for n in cluster.read_endpoints()['nodes'] if not is_running(cluster, n)]}")
        finally:
            context["stop_writes"].set()
            context["stop_reads"].set()
            shutil.copytree(cluster.directory / "logs", output_directory / "logs")


def check_feed(checker):
    saved = {n: o for n, o in checker.owners.items() if o and o["index"] == "hot"}
    saved_seq_nos, position, sources = sorted(saved), 0, {}
    for event in checker.events["feed"]:
        page = event["page"]
        end, seq_nos = page["cursor_seq_no"], [change["_seq_no"] for change in page["changes"]]
        if not event["query"]:
            position, sources = end, {}
        expected = saved_seq_nos[bisect.bisect_right(saved_seq_nos, position) : bisect.bisect_right(saved_seq_nos, end)]
        if end < position or [position, *seq_nos] != sorted({position, *seq_nos}) or set(expected) - set(seq_nos):
            checker.add_violation("feed order or gap", event, f"({position}, {end}]: {seq_nos}, expected {expected}")
        if seq_nos and seq_nos[-1] > (event["next_watermark"] or end):
            checker.add_violation("feed precedes searches", event, f"{seq_nos[-1]} > {event['next_watermark']}")
        for change in page["changes"]:
            checker.statistics[f"feed {change['op']}"] += 1
            document_id = int(change["_id"])
            document = checker.documents["hot", document_id]
            if change["op"] == "update":
                source = sources.get(document_id) and {**sources[document_id], **change["doc"]}
            else:
                source = change.get("_source")
            sources[document_id], record = source, document.find_record(change["_seq_no"])
            if record.seq_no != change["_seq_no"]:
                if not document.unknown_operations:
                    checker.add_violation("feed has an unsaved write", event, str(change))
            elif (
                record.version != change["_version"]
                or (record.source is None) != (change["op"] == "delete")
                or (source and isinstance(record.source, dict) and source != record.source)
            ):
                checker.add_violation("feed content", event, f"{change}, expected {record.source}")
        position = end
    checker.statistics.update(f"feed {event['status']}" for event in checker.events["feed_error"])
    print(f"the feed ended at {position}; the last saved write is {saved_seq_nos[-1]}")


def check_counter(checker):
    increments = checker.events["increment"]
    versions = [event["version"] for event in increments if event["version"]]
    unknown_count = sum(e["status"] >= 500 or (e["status"] == 0 and not e["unsent"]) for e in increments)
    values = {(e["body"]["_version"], e["body"]["_source"]["views"]) for e in checker.events["counter"]}
    print(f"increments: {len(versions)} saved, {unknown_count} unknown; final (version, views): {values}")
    if len(set(versions)) < len(versions) or any(
        version != views + 1 or not 0 <= views - len(versions) <= unknown_count for version, views in values
    ):
        checker.violations["increments"].append(str(values))


def check_record(output_directory):
    checker = Checker(load_events(output_directory)).check_history()
    check_feed(checker)
    check_counter(checker)
    checker.violations.update({e["description"]: ["no write"] for e in checker.events["probe"] if not e["is_saved"]})
    for event in checker.events["verify"]:
        if not event["body"].get("clean"):
            checker.violations["verify"].append(str(event["body"])[:600])
    origin, samples = checker.meta["start"], checker.events["cpu"]
    busy = [100 - 100 * (b["idle"] - a["idle"]) // (b["total"] - a["total"]) for a, b in zip(samples, samples[1:])]
    print("CPU use for each 10 s, in percent:", busy)
    saved_times = checker.acknowledged.times
    print(
        "no saved write:",
        [(round(a - origin), round(b - a, 1)) for a, b in zip(saved_times, saved_times[1:]) if b > a + 2],
    )
    print("stale answers:", Counter(r["status"] for r in checker.reads if r["headers"][3] == "true"))
    checker.print_report(3)
    return bool(checker.violations)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if sys.argv[1] != "--check":
        record_scenario(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]))
    sys.exit(check_record(sys.argv[2]))
