"""Randomized check of docs/backup.md and docs/recovery.md#most-log-disks-are-lost against a model of every saved write.

Usage: operator_recovery_campaign.py SEED PROCEDURE[,PROCEDURE...] [OPTION...]
A procedure is `restore`, `same-backup`, `majority`, `bootstrap`, `elsewhere`, `elsewhere-crash` or `elsewhere-reboot`.
`bootstrap` must come first, because a re-seed ends the relays' logs, and one of the last three must come last.
--interrupt kills `recover` or the leader during a first attempt. --layout changes definitions after the backup.
--lagging cuts us-west off before the last writes of a `restore`. --large uses 10,000 ids in each index.
--log-regions spreads the log nodes over three regions. --no-refresh lets --lagging kill every relay that has the last writes.
--members adds, replaces or drains nodes before and after the backup. --deleted retains, purges and restores indexes under other names.
--canaries starts, completes and rolls back manual cutovers. --reconnect disconnects a third region, which returns before the loss of home,
during `recover`, or after it. TIDEMARK_FIRST_PORT selects the ports.
Expected: after each procedure, every region has each document, version, last external version, tombstone, alias and setting.
"""

import copy
import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import CLI, Cluster, run_cli, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory
from homelog_support import get_data_directory, list_log_nodes
from operator_recovery_support import export_log_node, restore_in_us_west, run_recover, wait_for_fence
from operator_restore_support import create_cluster
from operator_support import (
    bootstrap_home,
    create_backup,
    describe_result,
    get_replication,
    kill_nodes,
    log_step,
    require_success,
    restore_home,
    run_load,
    get_nodes,
    run_membership_command,
    run_reseed,
    start_nodes,
    wait_for_green,
    wait_for_leader,
)

SEED, PROCEDURES = int(sys.argv[1]), sys.argv[2].split(",")
GENERATOR = random.Random(SEED)
MAPPINGS = {
    "dynamic": False,
    "_source": {"excludes": ["secret"]},
    "properties": {
        "title": {"type": "text"},
        "price": {"type": "double"},
        "views": {"type": "long"},
        "status": {"type": "keyword"},
        "embedding": {"type": "knn_vector", "dimension": 3},
        "offers": {"type": "nested", "properties": {"amount": {"type": "long"}}},
    },
}
# `majority` keeps a node down, and a rebuild waits for it if it gets the only copy of a shard.
REPLICA_COUNTS = [1, 1] if "majority" in PROCEDURES else [0, 1]
IS_LARGE = "--large" in sys.argv
IDS = [f"id-{number}" for number in range(10_000 if IS_LARGE else 150)] + [
    "1",
    "1.0",
    " a b ",
    "é/ü?#%2F+",
    "\U0001f600",
    "line\nbreak",
    "_x",
    '"q"',
]


class IndexModel:
    def __init__(self) -> None:
        self.states: dict[str, dict] = {}  # source is None for a tombstone
        self.canary: tuple[str, str] | None = None  # the new field, and the only region that has switched
        self.settled_fields: dict[str, bool] = {}  # whether every region maps the field of an ended canary


RETAINED_MODELS: dict[str, IndexModel] = {}  # by the uuid of a deleted index
ADDED_NODES: list[str] = []
REMOVED_NODES: list[str] = []
THIRD_REGION_NODES = ["eu-1", "eu-2", "eu-3"]


def create_source() -> dict:
    source = {
        "title": " ".join(GENERATOR.choices(["wool", "coat", "sofa", "é\u2028x"], k=3)),
        "price": GENERATOR.randrange(1000),
        "views": 0,
        "status": GENERATOR.choice(["open", "sold"]),
        "secret": GENERATOR.randrange(10**6),
        "embedding": [round(GENERATOR.random(), 3) for _ in range(3)],
        "offers": [{"amount": GENERATOR.randrange(10)} for _ in range(GENERATOR.randrange(4))],
    }
    if GENERATOR.random() < 0.003 and not IS_LARGE:
        source["padding"] = "p" * 900_000
    return source


def write_documents(url: str, name: str, model: IndexModel, count: int) -> None:
    """Sends count random operations in one bulk, and applies the saved ones to model."""
    operations, lines = [], []
    for _ in range(count):
        document_id = GENERATOR.choice(IDS)
        state = model.states.get(document_id, {"source": None, "external": (0, "earlier_delete")})
        kind = GENERATOR.choices(
            ["index", "reprice", "create", "increment", "price", "status", "upsert", "delete"],
            [4, 4, 2, 6, 3, 2, 1, 1.2],
        )[0]
        action, body, version = {"_id": document_id}, None, None
        if kind in ("index", "reprice", "delete") and GENERATOR.random() < 0.6:
            version = max(0, state["external"][0] + GENERATOR.choice([0, 0, 1, 1, 2, 10]))
            action |= {"version": version, "version_type": GENERATOR.choice(["external", "external_gte"])}
        if kind == "reprice":
            kind, body = "index", (state["source"] or create_source()) | {"price": GENERATOR.randrange(1000)}
        elif kind in ("index", "create"):
            body = create_source()
        elif kind == "increment":
            body = {"script": {"source": "ctx._source.views += 1"}}
        elif kind == "price":
            body = {"doc": {"price": GENERATOR.randrange(1000), "secret": GENERATOR.randrange(1000)}}
        elif kind == "status":
            body = {"doc": {"status": GENERATOR.choice(["open", "sold"])}}
        elif kind == "upsert":
            body = {"doc": create_source(), "doc_as_upsert": True}
        lines.append(json.dumps({kind if kind in ("index", "create", "delete") else "update": action}))
        if body is not None:
            lines.append(json.dumps(body))
        operations.append((document_id, kind, body, version))
    items = require_success("POST", f"{url}/{name}/_bulk", "\n".join(lines) + "\n").body["items"]
    for (document_id, kind, body, version), item in zip(operations, items):
        result = next(iter(item.values()))
        if result["status"] >= 500:
            raise RuntimeError(f"unknown outcome: {result}")
        if "_seq_no" not in result or result["result"] == "noop":
            continue
        state = model.states.setdefault(document_id, {"source": None, "external": (0, "earlier_delete")})
        if version is not None:
            state["external"] = (version, "last_write")
        elif state["external"][1] == "last_write":
            state["external"] = (state["external"][0], "earlier_put" if state["source"] else "earlier_delete")
        if kind == "increment":
            state["source"] = state["source"] | {"views": state["source"]["views"] + 1}
        elif kind in ("price", "status", "upsert"):
            state["source"] = (state["source"] or {}) | body["doc"]
        else:
            state["source"] = body
        state["version"] = result["_version"]


def read_definitions(url: str) -> dict:
    """Returns home's aliases, settings and mappings of each index."""
    indexes = require_success("GET", f"{url}/_history/home").body["indexes"]
    return {
        index["name"]: {key: index.get(key) for key in ("aliases", "settings", "mappings", "writeFlagsByAlias")}
        for index in indexes
    }


def wait_for_rebuild(url: str, name: str) -> None:
    run_cli("rebuild", "--url", url, "--index", name, "--watch")


def list_deleted_uuids(url: str) -> set[str]:
    """A uuid of the form POSITION-ID stays valid, but is listed as POSITION once no other index has that position."""
    known_by_position = {uuid.split("-")[0]: uuid for uuid in RETAINED_MODELS}
    entries = require_success("GET", f"{url}/_deleted_indices").body["indices"]
    return {known_by_position.get(entry["uuid"], entry["uuid"]) for entry in entries}


def delete_index(url: str, models: dict[str, IndexModel], name: str) -> None:
    require_success("DELETE", f"{url}/{name}")
    new_uuids = (uuids := list_deleted_uuids(url)) - RETAINED_MODELS.keys()
    if len(new_uuids) != 1:
        raise RuntimeError(f"the deletion of index={name} leaves uuids={uuids}, after {list(RETAINED_MODELS)}")
    RETAINED_MODELS[new_uuids.pop()] = models.pop(name)


def change_deleted_indexes(url: str, models: dict[str, IndexModel]) -> None:
    kind = GENERATOR.choice(["delete", "delete", "purge", "rename"]) if RETAINED_MODELS else "delete"
    log_step(f"deleted index change: {kind}")
    if kind == "delete":
        delete_index(url, models, GENERATOR.choice(sorted(models)))
        if len(models) < 2:
            create_model(url, models, next(f"index-{n}" for n in range(99) if f"index-{n}" not in models))
        return
    uuid = GENERATOR.choice(list(RETAINED_MODELS))
    model = RETAINED_MODELS.pop(uuid)
    if kind == "purge":
        require_success("DELETE", f"{url}/_deleted_indices/{uuid}")
    else:
        name = GENERATOR.choice([f"index-{n}" for n in range(len(models) + 2) if f"index-{n}" not in models])
        require_success("POST", f"{url}/_deleted_indices/{uuid}/_restore", {"index": name})
        models[name] = model


def is_field_mapped(url: str, name: str, field: str) -> bool:
    return field in json.dumps(send_request("GET", f"{url}/{name}/_mapping").body)


def change_canary(cluster: Cluster, url: str, models: dict[str, IndexModel]) -> None:
    name = GENERATOR.choice(sorted(models))
    model = models[name]
    if model.canary is None:
        field, region = f"canary_{GENERATOR.randrange(10**6)}", GENERATOR.choice(["us-east", "us-west"])
        mappings = read_definitions(url)[name]["mappings"]
        mappings["properties"][field] = {"type": "keyword"}
        log_step(f"canary of {name} in {region}")
        require_success("POST", f"{url}/{name}/_rebuild", {"mappings": mappings, "cutover": "manual"})
        require_success("POST", f"{url}/{name}/_rebuild/_cutover?region={region}")
        if not wait_until(lambda: is_field_mapped(cluster.get_url(region, 1), name, field), 90):
            raise RuntimeError(f"region={region} has not switched index={name} after 90 s")
        model.canary = field, region
        return
    option = GENERATOR.choice(["--switch", "--rollback"])
    log_step(f"canary of {name}: {option}")
    confirmation = ["--confirm-field-changes", model.canary[0]] if option == "--rollback" else []
    run_cli("rebuild", "--url", url, "--index", name, option, *confirmation)
    model.settled_fields[model.canary[0]], model.canary = option == "--switch", None


def omit_canary_fields(definition: dict | None) -> dict | None:
    """A definition is that of one region, and home may have moved. compare_canary checks these fields in each region."""
    if definition is None:
        return None
    properties = definition["mappings"]["properties"]
    other_properties = {field: mapping for field, mapping in properties.items() if not field.startswith("canary_")}
    return definition | {"mappings": definition["mappings"] | {"properties": other_properties}}


def compare_canary(url: str, region: str, name: str, model: IndexModel) -> list[str]:
    expected = model.settled_fields | ({model.canary[0]: model.canary[1] == region} if model.canary else {})
    actual = {field: is_field_mapped(url, name, field) for field in expected}
    return [] if actual == expected else [f"{region} [{name}] maps the fields {actual}, expected {expected}"]


def change_members(cluster: Cluster, url: str) -> None:
    kind, node = GENERATOR.choice(["add", "replace", "replace", "drain"]), f"us-west-{7 + len(ADDED_NODES)}"
    if kind == "drain" and ADDED_NODES and "relay" not in get_nodes(url)[ADDED_NODES[-1]]["roles"]:
        run_membership_command(cluster, "drain", ADDED_NODES[-1], url=url)
        run_membership_command(cluster, "cancel-drain", ADDED_NODES[-1], url=url)
        return
    is_replacement = kind == "replace" and not REMOVED_NODES
    cluster.run_local("add", node, "--region=us-west", "--roles=" + ("relay,index" if is_replacement else "index"))
    ADDED_NODES.append(node)
    if is_replacement:
        run_membership_command(cluster, "replace", "us-west-1", node, url=url)
        cluster.run_local("remove", "us-west-1")
        REMOVED_NODES.append("us-west-1")
    else:
        run_membership_command(cluster, "add", node, url=url)


def repeat_member_changes(cluster: Cluster, url: str, output: str) -> list[str]:
    members = get_nodes(url)
    missing_nodes = [node for node in ADDED_NODES if node not in members]
    returned_nodes = [node for node in REMOVED_NODES if node in members]
    for node in missing_nodes:
        run_membership_command(cluster, "add", node, url=url)
    for node in returned_nodes:
        run_membership_command(cluster, "remove", node, url=url)
    return [
        f"recover has not named the lost change of {node}"
        for node in missing_nodes + returned_nodes
        if node not in output
    ]


def restore_retained_indexes(url: str, models: dict[str, IndexModel]) -> list[str]:
    """Restores every deleted index, so that its documents are compared too."""
    if (actual := list_deleted_uuids(url)) != RETAINED_MODELS.keys():
        return [f"the deleted indexes are {actual}, expected {set(RETAINED_MODELS)}"]
    for uuid in list(RETAINED_MODELS):
        require_success("POST", f"{url}/_deleted_indices/{uuid}/_restore", {"index": f"retained-{uuid}"})
        models[f"retained-{uuid}"] = RETAINED_MODELS.pop(uuid)
    return []


def change_indexes(cluster: Cluster, url: str, models: dict[str, IndexModel], allows_layout_change: bool) -> None:
    if "--deleted" in sys.argv and GENERATOR.random() < 0.35:
        return change_deleted_indexes(url, models)
    if "--canaries" in sys.argv and allows_layout_change and GENERATOR.random() < 0.45:
        return change_canary(cluster, url, models)
    name = GENERATOR.choice(sorted(models))
    kind = GENERATOR.choice(
        [
            "create",
            "delete",
            "recreate",
            "undelete",
            "alias",
            "alias",
            "unalias",
            "setting",
            "setting",
            "rebuild",
            "definition",
        ]
    )
    log_step(f"index change: {kind} {name}")
    if kind in ("delete", "recreate") and len(models) > 1:
        delete_index(url, models, name)
    if kind in ("create", "recreate") and len(models) < 4:
        name = name if name not in models else next(f"index-{n}" for n in range(9) if f"index-{n}" not in models)
        create_model(url, models, name)
    elif kind == "undelete":
        require_success("DELETE", f"{url}/{name}")
        deleted = [
            entry
            for entry in require_success("GET", f"{url}/_deleted_indices").body["indices"]
            if entry["index"] == name
        ]
        require_success(
            "POST", f"{url}/_deleted_indices/{max(deleted, key=lambda entry: entry['deleted_at'])['uuid']}/_restore"
        )
    elif kind == "alias":
        alias = GENERATOR.choice(["live", "next"])
        addition = {"index": name, "alias": alias} | GENERATOR.choice(
            [{}, {"is_write_index": True}, {"is_write_index": False}]
        )
        require_success(
            "POST", f"{url}/_aliases", {"actions": [{"remove": {"index": "*", "alias": alias}}, {"add": addition}]}
        )
    elif kind == "unalias":
        send_request(
            "POST",
            f"{url}/_aliases",
            {"actions": [{"remove": {"index": "*", "alias": GENERATOR.choice(["live", "next"])}}]},
        )
    elif kind == "setting":
        key, values = GENERATOR.choice([
            ("allow_recreate", [True, False, "always", None]), ("skip_writes_to_deleted", [True, False, None]),
            ("deleted_retention", ["48h", None]), ("number_of_replicas", REPLICA_COUNTS),
        ])  # fmt: skip
        require_success("PUT", f"{url}/{name}/_settings", {key: GENERATOR.choice(values)})
    elif models.get(name) and models[name].canary:
        return
    elif kind == "rebuild":
        options = ["--shards", GENERATOR.randrange(1, 4)] if allows_layout_change else []
        run_cli("rebuild", "--url", url, "--index", name, *options)
    elif kind == "definition" and allows_layout_change:
        field = f"field_{GENERATOR.randrange(10**6)}"
        require_success("PUT", f"{url}/{name}/_mapping", {"properties": {field: {"type": "keyword"}}})


def create_model(url: str, models: dict[str, IndexModel], name: str) -> None:
    settings = {
        "number_of_shards": GENERATOR.randrange(1, 3),
        "allow_recreate": GENERATOR.choice([True, False, "always"]),
    }
    require_success("PUT", f"{url}/{name}", {"settings": settings, "mappings": MAPPINGS})
    models[name] = IndexModel()


def run_workload(
    cluster: Cluster,
    url: str,
    models: dict[str, IndexModel],
    step_count: int,
    change_count: int,
    allows_layout_change: bool = False,
) -> None:
    change_steps = set(GENERATOR.sample(range(step_count), change_count))
    for step in range(step_count):
        if step in change_steps:
            change_indexes(cluster, url, models, allows_layout_change)
        name = GENERATOR.choice(sorted(models))
        write_documents(url, name, models[name], GENERATOR.randrange(1, 4000 if IS_LARGE else 80))


def compare_documents(url: str, name: str, model: IndexModel) -> list[str]:
    actual, last_seq_no = {}, 0
    while True:
        search = {
            "size": 2000 if IS_LARGE else 40, "version": True, "sort": "_seq_no", "search_after": [last_seq_no],
            "_source": {"ignore_mapping": True}, "stored_fields": ["_source", "_external_version"],
        }  # fmt: skip
        hits = require_success("POST", f"{url}/{name}/_search", search).body["hits"]["hits"]
        if not hits:
            break
        last_seq_no = hits[-1]["sort"][0]
        for hit in hits:
            value, origin = hit.get("_external_version", f"{hit['_version']}:last_write").split(":")
            actual[hit["_id"]] = {
                "source": hit["_source"],
                "version": hit["_version"],
                "external": (int(value), origin),
            }
    expected = {document_id: state for document_id, state in model.states.items() if state["source"]}
    violations = [
        f"{url} [{name}] [{document_id}] is {str(actual.get(document_id))[-200:]}, expected {str(model.states.get(document_id))[-200:]}"
        for document_id in actual.keys() | expected.keys()
        if actual.get(document_id) != expected.get(document_id)
    ]
    sources = [state["source"] for state in expected.values()]
    for query, predicate in [
        (
            {"nested": {"path": "offers", "query": {"term": {"offers.amount": 3}}}},
            lambda source: {"amount": 3} in source["offers"],
        ),
        ({"range": {"views": {"gte": 2}}}, lambda source: source["views"] >= 2),
        ({"range": {"price": {"lt": 400}}}, lambda source: source["price"] < 400),
        ({"knn": {"embedding": {"vector": [0, 0, 1], "k": 10_000}}}, lambda source: True),
    ]:
        count = require_success("POST", f"{url}/{name}/_search", {"query": query, "size": 0}).body["hits"]["total"][
            "value"
        ]
        if count != sum(map(predicate, sources)):
            violations.append(f"{url} [{name}] counts {count} for {query}, expected {sum(map(predicate, sources))}")
    return violations[:5]


def compare_tombstones(url: str, name: str, model: IndexModel, checks_versions: bool) -> list[str]:
    """A delete with if_max_seq_no is a noop on a tombstone, and an outdated external version reports the stored one."""
    tombstones = {document_id: state for document_id, state in model.states.items() if not state["source"]}
    lines = []
    for document_id in tombstones:
        lines += [
            {"delete": {"_id": document_id, "if_max_seq_no": 0}},
            {"index": {"_id": document_id, "version": 0, "version_type": "external"}},
            {},
        ]
    if not lines:
        return []
    items = require_success("POST", f"{url}/{name}/_bulk", "".join(json.dumps(line) + "\n" for line in lines)).body[
        "items"
    ]
    violations = []
    for (document_id, state), delete, put in zip(tombstones.items(), items[::2], items[1::2]):
        external = re.search(r"version \[(\d+)] is higher", str(put))
        actual = delete["delete"].get("result"), delete["delete"].get("_version"), external and int(external.group(1))
        if not checks_versions:
            state["version"], state["external"] = actual[1], (actual[2], "unknown")
        elif actual != ("noop", state["version"], state["external"][0]):
            violations.append(f"[{name}] tombstone [{document_id}] is {actual}, expected {state}")
    return violations[:5]


def compare_cluster(
    cluster: Cluster, url: str, regions: list[str], models: dict, definitions: dict, checks_versions: bool = True
) -> list[str]:
    actual = read_definitions(url)
    violations = restore_retained_indexes(url, models)
    for name in actual.keys() | definitions.keys():
        if omit_canary_fields(actual.get(name)) != omit_canary_fields(definitions.get(name)):
            violations.append(f"[{name}] has the definition {actual.get(name)}, expected {definitions.get(name)}")
    definitions.clear()
    definitions.update(read_definitions(url))
    for region in regions:
        region_url = cluster.get_url(region)
        require_success("POST", f"{region_url}/_refresh?timeout=120s", timeout=130)
        wait_for_green(region_url, 90)
        require_success("POST", f"{region_url}/_refresh")
        for name, model in models.items():
            if not wait_until(lambda: send_request("GET", f"{region_url}/{name}/_count").status == 200, 90):
                return [f"{region} does not serve [{name}] after 90 s"]
            violations += compare_documents(region_url, name, model) + compare_canary(region_url, region, name, model)
    for name, model in models.items():
        violations += compare_tombstones(url, name, model, checks_versions)
    result = run_cli("verify", "--url", url, check=False)
    if result.returncode != 0:
        violations.append(f"verify: {describe_result(result)}")
    log_step(
        f"compared {sum(len(model.states) for model in models.values())} ids in {sorted(models)}: {len(violations)} violations"
    )
    return violations


def interrupt_recover(cluster: Cluster, url: str, backup_directory: Path, options: list[str]) -> None:
    command = [
        CLI,
        "recover",
        "--url",
        url,
        "--backup",
        str(backup_directory),
        "--to",
        str(cluster.directory),
        *options,
    ]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    remaining_count = GENERATOR.randrange(1, 4)
    for line in process.stdout:
        remaining_count -= line.startswith(("taking external", "created", "deleted", "changed"))
        if remaining_count == 0:
            break
    time.sleep(GENERATOR.random() * 0.2)
    process.kill()
    process.wait()
    leader = wait_for_leader(url)
    kill_nodes(cluster, [leader])
    start_nodes(cluster, [leader])
    log_step(f"killed recover after [{line.strip()}], and restarted the leader {leader}")
    wait_for_leader(url)


def recover_home(cluster: Cluster, url: str, backup_directory: Path, *options: str) -> list[str]:
    if "--interrupt" in sys.argv:
        interrupt_recover(cluster, url, backup_directory, list(options))
        if "write_hold" not in get_replication(url):
            repeat_member_changes(cluster, url, "")
            return []
    result = run_recover(cluster, url, backup_directory, *options)
    if result.returncode == 0 or "every write is recovered" in result.stderr:
        return repeat_member_changes(cluster, url, result.stderr)
    if "another layout" not in result.stdout + result.stderr:
        return [f"recover failed: {describe_result(result)}"]
    run_reseed(url)
    for export_file in sorted(max(cluster.directory.glob("exports-*")).glob("*.ndjson")):
        index = json.loads(export_file.open().readline())["_export"]["index"]
        if run_load(url, index["name"], export_file).returncode != 0:
            definition_file = cluster.directory / "definition.json"
            definition_file.write_text(json.dumps({"settings": index["settings"], "mappings": index["mappings"]}))
            run_cli("rebuild", "--url", url, "--index", index["name"], "--file", definition_file)
            if (result := run_load(url, index["name"], export_file)).returncode != 0:
                return [f"load failed after the rebuild: {describe_result(result)}"]
    return []


def reproduce() -> list[str]:
    region_count = 3 if "--log-regions" in sys.argv or "--reconnect" in sys.argv else 2
    options = ["--log-regions", 3] if "--log-regions" in sys.argv and "--reconnect" not in sys.argv else []
    with create_cluster(
        region_count, *options, "--set=tick_interval=1s", "--set=timer_scale=4", "--set=raft.election_timeout=1s"
    ) as cluster:
        url, region_url = cluster.get_url(), cluster.get_url("us-west")
        regions, log_nodes, models = list(cluster.read_endpoints()["regions"]), list_log_nodes(cluster), {}
        for name in "index-0", "index-1":
            create_model(url, models, name)
        for round_number, procedure in enumerate(PROCEDURES):
            log_step(f"procedure {procedure}")
            run_workload(cluster, url, models, 20, 3, True)
            if "--members" in sys.argv and GENERATOR.random() < 0.4:
                change_members(cluster, url)
            if procedure != "same-backup":
                backups = []
                thread = threading.Thread(
                    target=lambda: backups.append(create_backup(cluster, f"backup-{round_number}"))
                )
                thread.start()
                while thread.is_alive():
                    run_workload(cluster, url, models, 1, 0)
                backup_directory = backups[0]
            if "--members" in sys.argv:
                change_members(cluster, url)
            if procedure == "majority":
                survivor = log_nodes[0]
                kill_nodes(cluster, [survivor])
                url = cluster.get_url(gateway_index=1)
            elif GENERATOR.random() < 0.4:
                log_step("restarting every log node")
                kill_nodes(cluster, log_nodes)
                start_nodes(cluster, log_nodes)
                wait_for_green(url)
            run_workload(cluster, url, models, 25, 6, "--layout" in sys.argv or "--canaries" in sys.argv)
            reconnection = None
            if "--reconnect" in sys.argv:
                reconnection = GENERATOR.choice(["before", "during", "during", "after"])
                uses_cut = not procedure.startswith("elsewhere")
                log_step(f"eu is disconnected, and returns {reconnection} the recovery")
                cluster.run_local("cut", "eu") if uses_cut else kill_nodes(cluster, THIRD_REGION_NODES)

                def reconnect_region() -> None:
                    cluster.run_local("heal") if uses_cut else start_nodes(cluster, THIRD_REGION_NODES)

                run_workload(cluster, url, models, 8, 2)
            wait_until(
                lambda: all(
                    send_request("GET", f"{region_url}/{name}/_count?min_watermark=1").status == 200 for name in models
                ),
                30,
            )
            require_success("POST", f"{region_url}/_refresh")
            is_lagging = "--lagging" in sys.argv and procedure == "restore"
            if is_lagging:
                cluster.run_local("cut", "us-west")
            run_workload(cluster, url, models, 6, 2 if is_lagging else 0)
            definitions = read_definitions(url)
            run_workload(cluster, url, models, 3, 0)
            time.sleep(0.3)
            log_step(f"home has committed seq_no={get_replication(url).get('committed_seq_no')}")
            if is_lagging and "--no-refresh" not in sys.argv:
                # Only relays that are killed with the log nodes have the last writes.
                require_success("POST", f"{url}/_refresh")
            recover_options = ["--allow-missing-deletes"] if procedure == "same-backup" else []
            if reconnection == "before":
                reconnect_region()
            if procedure in ("restore", "same-backup"):
                restore_home(cluster, backup_directory, nodes=log_nodes)
                if is_lagging:
                    cluster.run_local("heal")
            elif procedure == "bootstrap":
                kill_nodes(cluster, log_nodes)
                start_nodes(cluster, log_nodes, "--wipe")
                bootstrap_home(url, first_history=False)
                if not wait_until(lambda: "write_hold" in get_replication(region_url), 60):
                    return ["home has begun no write hold after 60 s"]
                backup_directory = create_backup(cluster, f"recovered-{round_number}")
            elif procedure == "majority":
                kill_nodes(cluster, log_nodes[1:])
                for node in log_nodes[1:]:
                    shutil.rmtree(get_data_directory(cluster, node) / "log")
                    shutil.copytree(
                        get_data_directory(cluster, survivor) / "log", get_data_directory(cluster, node) / "log"
                    )
                start_nodes(cluster, log_nodes)
                if not wait_until(lambda: "write_hold" in get_replication(region_url), 60):
                    return ["home has begun no write hold after 60 s"]
                backup_directory = create_backup(cluster, f"recovered-{round_number}")
            else:
                cluster.run_local("cut", "us-east")
                old_leader, late_models = wait_for_leader(url), copy.deepcopy(models)
                run_workload(cluster, url, late_models, 15, 0)
                if procedure != "elsewhere":
                    kill_nodes(cluster, log_nodes)
                for node in log_nodes if procedure == "elsewhere-reboot" else []:
                    shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
                restore_in_us_west(cluster, backup_directory)
                url = region_url
            if reconnection == "during":
                threading.Timer(GENERATOR.uniform(0, 10), reconnect_region).start()
            recover_options += ["--allow-missing-writes"] if reconnection == "after" else []
            if violations := recover_home(cluster, region_url, backup_directory, *recover_options):
                return violations
            if reconnection == "after":
                reconnect_region()
            if procedure.startswith("elsewhere"):
                cluster.run_local("heal")
                if procedure != "elsewhere":
                    start_nodes(cluster, log_nodes)
                wait_for_fence(cluster)
                if violations := compare_cluster(cluster, url, regions, models, definitions):
                    return violations
                cluster.run_local("stop", old_leader)
                for name in late_models:
                    export_file = cluster.directory / f"late-{name}.ndjson"
                    export_log_node(cluster, url, old_leader, name, export_file).check_returncode()
                    for _ in range(2):
                        if (result := run_load(url, name, export_file)).returncode != 0:
                            violations.append(f"load of the late writes failed: {describe_result(result)}")
                start_nodes(cluster, [old_leader])
                models |= late_models
            violations += compare_cluster(cluster, url, regions, models, definitions, procedure != "same-backup")
            if violations:
                return violations
            for name in [name for name in models if name.startswith("retained-")][1:]:
                delete_index(url, models, name)
        return []


run_reproduction(reproduce)
