"""Random power losses under write load, with a check of saved writes, watermarks and snapshots."""
import base64, collections, json, os, random, signal, sys, threading, time
from harness import send_request, wait_until
from library_support import (
    INDEX,
    LOG_NODES,
    create_index,
    describe_response,
    find_log_lines,
    get_health,
    log_step,
    run_command,
    simulate_power_loss,
    start_cluster_on_volumes,
    start_nodes,
    wait_for_green,
)

seed, duration = int(sys.argv[1]), int(sys.argv[2])
generator = random.Random(seed)
WEST = [f"us-west-{i}" for i in (1, 2, 3)]
settings = [x for s in sys.argv[3:] for x in ("--set", s)]
violations = []


def report_violation(message: str) -> None:
    violations.append(message)
    if len(violations) < 30:
        log_step("VIOLATION " + message)


with start_cluster_on_volumes(LOG_NODES + WEST, "", "--regions", 2, "--rtt", "80ms", *settings, size_mb=700) as (
    cluster,
    volumes,
):
    log_step(str(cluster.directory))
    home, west = cluster.get_url(), cluster.get_url("us-west")
    create_index(home, 2)
    stop = threading.Event()
    history = collections.defaultdict(list)
    seq_nos = {}
    sent = {}

    def run_writer(number: int) -> None:
        rng = random.Random(number)
        counter = 0
        url = cluster.get_url(gateway_index=number % 2)
        base = 0
        while not stop.is_set() and counter < 2_000_000:
            operations = []
            lines = []
            base += 1
            for key in rng.sample(range(base, base + 3000), 60):
                counter += 1
                document_id = f"{number}-{key}"
                kind = rng.choices(["index", "update", "delete"], [60, 39, 1])[0]
                lines.append({kind: {"_id": document_id}})
                if kind == "index":
                    lines.append({"price": counter, "padding": base64.b64encode(rng.randbytes(500)).decode()})
                if kind == "update":
                    lines.append({"doc": {"price": counter}})
                operations.append((document_id, kind, counter))
                if kind == "delete":
                    sent[document_id] = True
            response = send_request(
                "POST", f"{url}/{INDEX}/_bulk?timeout=5s", "".join(json.dumps(l) + "\n" for l in lines), timeout=15
            )
            if response.status != 200:
                time.sleep(0.3)
                continue
            for (document_id, kind, value), item in zip(operations, response.body["items"]):
                seq_no = item[kind].get("_seq_no")
                if seq_no is None:
                    continue
                if seq_nos.setdefault(seq_no, (document_id, value)) != (document_id, value):
                    report_violation(f"seq_no {seq_no} repeated")
                history[document_id].append((seq_no, None if kind == "delete" else value))
            time.sleep(0.08)

    watermarks = {}
    digests = {}
    read_count = collections.Counter()

    def run_reader(region: str) -> None:
        urls = cluster.read_endpoints()["regions"][region]["gateways"]
        while not stop.is_set():
            response = send_request(
                "POST",
                f"{random.choice(urls)}/{INDEX}/_search",
                {"size": 0, "track_total_hits": True, "aggs": {"s": {"sum": {"field": "price"}}}},
                timeout=8,
            )
            if response.status == 200:
                watermark = int(response.headers["x-tidemark-watermark"])
                digest = (response.body["hits"]["total"]["value"], response.body["aggregations"]["s"]["value"])
                if watermark < watermarks.get(region, 0):
                    report_violation(f"{region} watermark {watermarks[region]} -> {watermark}")
                watermarks[region] = watermark
                read_count[region] += 1
                if digests.setdefault(watermark, digest) != digest:
                    report_violation(f"{region} at {watermark}: {digest} vs {digests[watermark]}")
            time.sleep(0.04 if response.status == 200 else 0.2)

    threads = [threading.Thread(target=run_writer, args=(n,), daemon=True) for n in range(3)] + [
        threading.Thread(target=run_reader, args=(r,), daemon=True) for r in ("us-east", "us-west")
    ]
    [t.start() for t in threads]

    def restart_after_power_loss(nodes: list[str]) -> None:
        simulate_power_loss(cluster, {n: volumes[n] for n in nodes})
        start_nodes(cluster, generator.sample(nodes, len(nodes)))

    def start_rebuild() -> None:
        r = send_request(
            "POST",
            f"{home}/{INDEX}/_rebuild",
            {"settings": {"number_of_shards": generator.randint(1, 4)}, "source": generator.choice(["home", "local"])},
        )
        log_step(f"  rebuild {describe_response(r)[:100]}")

    def check_west_answers() -> None:
        before = read_count["us-west"]
        if not wait_until(lambda: read_count["us-west"] > before + 3, 40):
            report_violation(
                "cut-off region does not answer: "
                + describe_response(send_request("GET", f"{west}/{INDEX}/_count"))
                + time.strftime(" %T")
            )

    deadline = time.monotonic() + duration
    cases = []
    while time.monotonic() < deadline:
        cases = cases or generator.sample(
            [
                "home",
                "west_cut",
                "wipe_home",
                "all_rebuild",
                "west_cutover",
                "election_home",
                "west_rebuild",
                "west_staggered",
            ],
            8,
        )
        case = cases.pop()
        time.sleep(generator.uniform(1, 4))
        log_step(f"{time.strftime('%T')} {case} saved={len(seq_nos)} reads={dict(read_count)}")
        if case == "home":
            restart_after_power_loss(LOG_NODES)
        elif case == "wipe_home":
            node = generator.choice(LOG_NODES)
            count = len(find_log_lines(cluster, node, "rejoining as"))
            cluster.run_local("kill", node)
            run_command("rm", "-rf", volumes[node].mount_point / "log")
            cluster.run_local("start", node)
            wait_until(lambda: len(find_log_lines(cluster, node, "rejoining as")) > count, 20, 0.05)
            time.sleep(generator.uniform(0, 2.5))
            restart_after_power_loss(LOG_NODES)
        elif case == "election_home":
            os.kill(cluster.get_pid(wait_until(cluster.get_leader, 20)), signal.SIGSTOP)
            time.sleep(generator.uniform(0.4, 1))
            restart_after_power_loss(LOG_NODES)
        elif case == "all_rebuild":
            start_rebuild()
            time.sleep(generator.uniform(0, 3))
            restart_after_power_loss(LOG_NODES + WEST)
        else:
            if case in ("west_rebuild", "west_cutover"):
                get_generation = lambda: send_request("GET", f"{home}/{INDEX}/_count").headers.get(
                    "x-tidemark-generation"
                )
                old = get_generation()
                start_rebuild()
                if case == "west_cutover":
                    wait_until(lambda: get_generation() != old, 20, 0.03)
            if case == "west_staggered":
                node = generator.choice(WEST)
                simulate_power_loss(cluster, {node: volumes[node]})
                time.sleep(8)
            cluster.run_local("cut", "us-west")
            restart_after_power_loss(WEST)
            check_west_answers()
            cluster.run_local("heal")
        for url in (home, west):
            if not wait_for_green(url, 90):
                report_violation(f"not green after {case}: {get_health(url)}")
                deadline = 0
    stop.set()
    [t.join() for t in threads]
    ids = list(history)
    last = max(seq_nos)
    for url in (home, west):
        for offset in range(0, len(ids), 2000):
            response = send_request(
                "POST",
                f"{url}/{INDEX}/_mget?min_watermark={last}&freshness_timeout=20s&_source_includes=price",
                {"ids": ids[offset : offset + 2000]},
            )
            if response.status != 200:
                report_violation(describe_response(response))
                break
            for document in response.body["docs"]:
                seq_no, value = max(history[document["_id"]], key=lambda x: x[0])
                if not document["found"]:
                    if document["_id"] not in sent:
                        report_violation(f"missing {document}")
                elif (
                    value is None
                    or document["_seq_no"] < seq_no
                    or (document["_seq_no"] == seq_no and document["_source"]["price"] != value)
                ):
                    report_violation(f"{document} expected {seq_no} {value}")
    log_step(str(send_request("POST", f"{home}/{INDEX}/_verify", timeout=60).body)[:500])
    log_step(f"done: saved={len(seq_nos)} ids={len(ids)} reads={dict(read_count)} violations={len(violations)}")
sys.exit(1 if violations else 0)
