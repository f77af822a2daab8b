"""Checks a record of history_recorder.py against the promises that a client can observe.

Usage: history_checker.py OUTPUT_DIRECTORY [--self-test] [--verbose]

A VIOLATION is a safety violation, and gives exit status 1. A SUSPECT is a lag or availability failure that no recorded
fault permits; it depends on the machine's load and needs a separate reproduction. --self-test mutates a copy of the
record once for each rule, and exits with 1 unless every mutation is detected.

Model: every acknowledged write is a record (seq_no, version, source) of its document. A write with an unknown outcome
(503, 504, connection error) may add one record; reads and later results determine whether it did.
"""

import bisect
import copy
import gc
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Iterable

UNKNOWN_SOURCE = "unknown"  # a live document whose source is not derivable from the acknowledged writes
MAX_LAG_SECONDS = 3


@dataclass
class Record:
    seq_no: int
    version: int
    source: object  # a dict, UNKNOWN_SOURCE, or None for a tombstone or a never written id
    operation: dict | None = None
    confirmed_watermark: int = 0  # the highest watermark at which a read returned this record
    absent_watermark: float = math.inf  # the lowest watermark at which a read lacked this live record
    is_ambiguous: bool = False  # an unobserved write with an unknown outcome may follow this record
    external_version: int | None = 0  # the last one; None if an unobserved write may have changed it
    external_origin: str = "earlier_delete"  # the write that had it: last_write, earlier_put or earlier_delete


@dataclass
class Document:
    records: list = field(default_factory=lambda: [Record(0, 0, None)])
    unknown_operations: list = field(default_factory=list)
    unsaved_operations: list = field(default_factory=list)

    def find_record(self, watermark: int) -> Record:
        return self.records[bisect.bisect_right(self.records, watermark, key=lambda r: r.seq_no) - 1]


class PrefixMaximum:
    """Answers: what is the maximum value among the entries (time, value, payload) before a time?"""

    def __init__(self, entries: Iterable) -> None:
        entries = sorted(entries, key=lambda entry: entry[0])
        self.times = [entry[0] for entry in entries]
        self.maxima = list(itertools.accumulate(entries, lambda a, b: b if b[1] > a[1] else a))

    def find_maximum(self, time: float) -> tuple:
        count = bisect.bisect_left(self.times, time)
        return self.maxima[count - 1][1:] if count else (0, None)

    def find_first_time_above(self, value: Any) -> float:
        position = bisect.bisect_right(self.maxima, value, key=lambda entry: entry[1])
        return self.times[position] if position < len(self.times) else math.inf


def apply_operation(operation: dict, record: Record, settings: dict) -> tuple:
    """Returns (status, result, version, source) by the table in docs/writes.md; result is None for a failure."""
    conditions, action = operation.get("conditions", {}), operation["action"]
    is_live, is_deleted = record.source is not None, record.source is None and record.seq_no > 0
    external, recreate = conditions.get("version"), settings.get("allow_recreate")
    is_gte, is_last = conditions.get("version_type") == "external_gte", record.external_origin == "last_write"
    repeats_version = is_last and external is not None and external == record.external_version
    version = record.version if repeats_version else max(record.version + 1, external or 0)
    if action == "delete":
        is_recreated = is_live and record.external_origin == "earlier_delete"
        allows_equal = not record.external_version if is_recreated else is_gte
    else:
        allows_equal = is_gte and is_live and is_last
    if external is not None and external < (record.external_version or 0) + (0 if allows_equal else 1):
        return 409, None, None, None
    has_seq_no_conflict = "if_seq_no" in conditions and not (is_live and conditions["if_seq_no"] == record.seq_no)
    if action == "delete":
        if has_seq_no_conflict:
            return 409, None, None, None
        return (200, "deleted", version, None) if is_live else (404, "not_found", version, None)
    is_plain_update = action == "update" and "source" not in operation
    recreates = recreate == "always" or recreate and (action == "create" or external)
    if is_deleted and (is_plain_update or not recreates or (is_last and external is None)):
        if settings.get("skip_writes_to_deleted") and "if_seq_no" not in conditions:
            return 200, "noop", record.version, None
        return 404 if is_plain_update else 410, None, None, None
    if is_plain_update and not is_live:
        return 404, None, None, None
    if has_seq_no_conflict or (action == "create" and is_live):
        return 409, None, None, None
    if action == "update" and is_live:
        if "patch" not in operation["patch"]:
            return 200, "noop", record.version, None
        return (
            200,
            "updated",
            version,
            record.source if record.source == UNKNOWN_SOURCE else {**record.source, **operation["patch"]},
        )
    return (200, "updated", version, operation["source"]) if is_live else (201, "created", version, operation["source"])


def set_external_version(record: Record, previous: Record, unobserved_operations: list) -> None:
    external = record.operation.get("conditions", {}).get("version")
    if external is not None:
        record.external_version, record.external_origin = external, "last_write"
    elif previous.is_ambiguous and any("version" in o.get("conditions", {}) for o in unobserved_operations):
        record.external_version = None
    else:
        record.external_version, record.external_origin = previous.external_version, previous.external_origin
        if previous.external_origin == "last_write" and previous.source is not None:
            record.external_origin = "earlier_put"


def is_unpredictable(operation: dict, record: Record) -> bool:
    reads_external_version = "version" in operation.get("conditions", {}) or record.source is None
    return record.is_ambiguous or (record.external_version is None and reads_external_version)


def get_token(operation: dict) -> Any:
    return operation.get("source", {}).get("token") or operation.get("patch", {}).get("patch")


class Checker:
    def __init__(self, events: list[dict]) -> None:
        self.events = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.meta = self.events["meta"][0]
        self.violations, self.suspects, self.statistics = defaultdict(list), defaultdict(list), Counter()
        self.documents, self.operations_by_token = defaultdict(Document), {}
        self.reads = [read for read in self.events["read"] if read["headers"][0] is not None]
        for read in self.reads:
            read["watermark"] = int(read["headers"][0])

    def format_event(self, event: dict) -> str:
        origin = self.meta["start"]
        return (
            f"[{event['start'] - origin:.2f}-{event['end'] - origin:.2f}s {event['node']} "
            f"{event.get('kind', event['type'])} {event.get('index', '')} {event.get('parameters') or ''}]"
        )

    def add_violation(self, rule: str, event: dict, message: str) -> None:
        self.violations[rule].append(f"{self.format_event(event)} {message}")

    def iterate_observations(self, view: dict) -> Iterable[tuple]:
        """Yields (document key, [id, seq_no, version, source] or None) for each id that the view covers."""
        if "documents" in view:
            found, size = {entry[0]: entry for entry in view["documents"]}, self.meta["group_size"]
            for document_id in (
                view["ids"] if "ids" in view else range(view["group"] * size, (view["group"] + 1) * size)
            ):
                yield (view["index"], document_id), found.get(document_id)

    def collect_writes(self) -> None:
        owners, acknowledgements = {}, []
        for write in self.events["write"]:
            last_seq_no = 0
            for original in write["operations"]:
                operation = {**original, "write": write}
                document, status = self.documents[operation["index"], operation["id"]], operation["status"]
                self.operations_by_token[get_token(operation)] = operation
                self.statistics[f"operation {status}"] += 1
                if "seq_no" in operation:
                    acknowledgements.append((write["end"], operation["seq_no"], write))
                    if operation["term"] != 1:
                        self.add_violation("WR-03 primary term", write, str(original))
                if operation.get("result") not in (None, "noop"):
                    if owners.setdefault(operation["seq_no"], operation) is not operation:
                        self.add_violation("WR-03 duplicate seq_no", write, str(original))
                    if operation["seq_no"] <= last_seq_no:
                        self.add_violation("WR-13 bulk order", write, str(original))
                    last_seq_no = operation["seq_no"]
                    source = None if operation["action"] == "delete" else UNKNOWN_SOURCE
                    document.records.append(Record(operation["seq_no"], operation["version"], source, operation))
                elif (status == 0 and not write["unsent"]) or status >= 500:
                    timeout = float(write["parameters"].get("timeout", "30000ms")[:-2]) / 1000
                    operation["deadline"] = write["end"] + timeout if status else math.inf
                    document.unknown_operations.append(operation)
                else:
                    document.unsaved_operations.append(operation)
        self.acknowledged = PrefixMaximum(acknowledgements)
        self.committed = PrefixMaximum(acknowledgements + [(r["end"], r["watermark"], r) for r in self.reads])
        # Negated, so that the maximum before -t is the minimum seq_no of the writes that started after t.
        self.later_writes = PrefixMaximum((-o["write"]["start"], -seq_no, o) for seq_no, o in owners.items())
        self.owners = owners

    def find_seq_no_range(self, operation: dict) -> tuple:
        """Returns the exclusive bounds of the seq_no that the operation can have taken."""
        negated, later = self.later_writes.find_maximum(-operation.get("deadline", operation["write"]["end"]))
        return self.committed.find_maximum(operation["write"]["start"])[0], -negated if later else math.inf

    def resolve_unknown_writes(self) -> None:
        for read in self.reads:
            for view in read["views"]:
                for document_id, seq_no, version, source in view.get("documents", []):
                    if seq_no in self.owners:
                        continue
                    document = self.documents[view["index"], document_id]
                    operation = self.operations_by_token.get(source.get("patch", source["token"]))
                    self.owners[seq_no] = operation
                    if not any(operation is unknown for unknown in document.unknown_operations):
                        status = operation and (operation["status"], operation.get("seq_no"))
                        self.add_violation(
                            "WR-02 refused or repeated write is visible",
                            read,
                            f"{document_id} at seq_no {seq_no}: {source}; its write got {status}",
                        )
                        continue
                    document.unknown_operations = [o for o in document.unknown_operations if o is not operation]
                    document.records.append(Record(seq_no, version, source, operation))
                    self.statistics["unknown writes observed"] += 1

    def check_document(self, key: tuple, document: Document) -> None:
        settings = self.meta["indexes"][key[0]]["settings"]
        document.records.sort(key=lambda record: record.seq_no)
        ranges = [(*self.find_seq_no_range(o), o) for o in document.unknown_operations]
        for previous, record in itertools.pairwise([*document.records, None]):
            candidates = [
                o for low, high, o in ranges if previous.seq_no < high and low < (record.seq_no if record else math.inf)
            ]
            previous.is_ambiguous = bool(candidates)
            if record is None:
                break
            operation = record.operation
            is_internal = "version" not in operation.get("conditions", {})
            if is_internal and record.version == previous.version + 1:
                previous.is_ambiguous = any(
                    o.get("conditions", {}).get("version") == previous.version for o in candidates
                )
            set_external_version(record, previous, candidates)
            low, high = self.find_seq_no_range(operation)
            if not low < record.seq_no < high:
                rule = "WR-04 write after its timeout" if "deadline" in operation else "WR-03 real-time order"
                self.add_violation(
                    rule, operation["write"], f"{key}: seq_no {record.seq_no} is outside ({low}, {high})"
                )
            status, result, version, source = apply_operation(operation, previous, settings)
            if "result" in operation and record.source is not None:
                replaces = operation["action"] != "update" or operation["result"] == "created"
                record.source = (
                    operation.get("source")
                    if replaces
                    else source
                    if source and not previous.is_ambiguous
                    else UNKNOWN_SOURCE
                )
            if record.version < previous.version + is_internal:
                self.add_violation(
                    "WR-03 version order", operation["write"], f"{key}: {record.version} after {previous.version}"
                )
            if is_unpredictable(operation, previous):
                continue
            actual = (
                (operation["status"], operation["result"]) if "result" in operation else (status, result or "saved")
            )
            if (*actual, record.version) != (status, result, version):
                self.add_violation(
                    "WR-07 write result",
                    operation["write"],
                    f"{key} at seq_no {record.seq_no}: expected {(status, result, version)}, got {(*actual, record.version)}",
                )
        for operation in document.unsaved_operations:
            if operation["status"] in (0, 429):
                continue
            low, high = self.find_seq_no_range(operation)
            first = bisect.bisect_right(document.records, low, key=lambda r: r.seq_no) - 1
            states = document.records[first : bisect.bisect_left(document.records, high, key=lambda r: r.seq_no)]
            actual = (operation["status"], operation.get("result"), operation.get("version"))
            if not any(
                is_unpredictable(operation, r)
                or (
                    apply_operation(operation, r, settings)[:3] == actual
                    and operation.get("seq_no", r.seq_no) == r.seq_no
                )
                for r in states
            ):
                self.add_violation(
                    "WR-07 refusal or noop",
                    operation["write"],
                    f"{key} {operation['action']} {operation.get('conditions')}: no state in ({low}, {high}) "
                    f"gives {actual} {operation.get('error', '')}",
                )

    def check_view(self, read: dict, view: dict) -> None:
        watermark = read["watermark"]
        if view.get("partial"):
            self.add_violation("RD-10 partial result", read, "")
        if "label" in view and (view["label"] or {}).get("watermark") != watermark:
            self.add_violation("RD-04 one read point", read, f"{view['label']} under watermark {watermark}")
        if "group" in view:
            sources = [entry[3] for entry in view["documents"]]
            expected = (
                len(sources),
                len(sources),
                sum(s["value"] for s in sources),
                dict(Counter(s["tag"] for s in sources)),
            )
            distinct_count = len({e[0] for e in view["documents"] if e[3]["group"] == view["group"]})
            actual = (view["count"], distinct_count, view.get("sum", expected[2]), view.get("tags", expected[3]))
            if actual != expected:
                self.add_violation("RD-01 hits differ from aggregations", read, f"expected {expected}, got {actual}")
        for key, entry in self.iterate_observations(view):
            document = self.documents[key]
            record = document.find_record(watermark)
            self.statistics["document observations"] += 1
            if entry is None and record.source is not None:
                record.absent_watermark = min(record.absent_watermark, watermark)
                if not (record.is_ambiguous and any(o["action"] == "delete" for o in document.unknown_operations)):
                    self.add_violation(
                        "WR-01 saved write is missing", read, f"{key} at {watermark}: seq_no {record.seq_no}"
                    )
            elif entry is not None:
                if (entry[1], entry[2]) != (record.seq_no, record.version):
                    rule = (
                        "BR-04 deleted document is visible"
                        if record.source is None and entry[1] < record.seq_no
                        else "RD-01 wrong version"
                    )
                    self.add_violation(
                        rule, read, f"{key} at {watermark}: expected {record.seq_no, record.version}, got {entry[1:3]}"
                    )
                    continue
                record.confirmed_watermark = max(record.confirmed_watermark, watermark)
                if record.source == UNKNOWN_SOURCE and entry[3].items() >= record.operation.get("patch", {}).items():
                    record.source = entry[3]
                if entry[3] != record.source:
                    self.add_violation("WR-12 wrong source", read, f"{key}: expected {record.source}, got {entry[3]}")
            if record.absent_watermark <= record.confirmed_watermark and record.is_ambiguous:
                self.add_violation(
                    "BR-04 deleted document is visible",
                    read,
                    f"{key}: absent at {record.absent_watermark}, present at {record.confirmed_watermark}",
                )

    def check_totals(self) -> None:
        """Compares whole-index counts and aggregations with the model; each ambiguous document widens the bounds."""
        steps, answers = [], {}
        for (index, _), document in self.documents.items():
            steps += [
                (r.seq_no, 0, index, p, r) for p, r in itertools.pairwise([Record(0, 0, None), *document.records])
            ]
        steps += [(r["watermark"], 1, v["index"], r, v) for r in self.reads for v in r["views"] if "documents" not in v]
        totals = defaultdict(Counter)
        for watermark, is_read, index, first, second in sorted(steps, key=lambda step: step[:2]):
            total = totals[index]
            if not is_read:
                for record, sign in ((first, -1), (second, 1)):
                    if record.is_ambiguous or record.source == UNKNOWN_SOURCE:
                        total["ambiguous"] += sign
                    elif record.source:
                        total.update({"count": sign, "sum": sign * record.source["value"], record.source["tag"]: sign})
                continue
            self.statistics["totals bounded" if total["ambiguous"] else "totals exact"] += 1
            for name, actual in {
                **{n: second[n] for n in ("count", "sum") if n in second},
                **second.get("tags", {}),
            }.items():
                if not 0 <= actual - total[name] <= total["ambiguous"] * (1000 if name == "sum" else 1):
                    self.add_violation(
                        "RD-01 wrong total",
                        first,
                        f"{name} at {watermark}: expected {total[name]} "
                        f"and {total['ambiguous']} ambiguous documents, got {actual}",
                    )
                if answers.setdefault((index, watermark, name), actual) != actual:
                    self.add_violation("RD-01 two totals at one watermark", first, f"{name} at {watermark}: {actual}")

    def check_labels(self, read: dict) -> None:
        watermark, (_, generation, lag_text, stale_text), parameters = (
            read["watermark"],
            read["headers"],
            read["parameters"],
        )
        lag_ms = int(lag_text) if lag_text and lag_text.isdigit() else None
        label = {
            "region": read["region"],
            "watermark": watermark,
            "generation": int(generation),
            "lag_ms": lag_ms,
            "stale": stale_text == "true",
            **({"preview": True} if "generation" in parameters and read["status"] == 200 else {}),
        }
        if read["label"] != label and (read["kind"] != "msearch" or read["label"]):
            self.add_violation("RD-03 labels", read, f"headers {read['headers']}, body {read['label']}")
        if label["stale"] != (lag_ms is None or lag_ms > self.meta["stale_after"] * 1000):
            self.add_violation("RD-09 stale flag", read, str(label))
        lag = read["start"] - self.acknowledged.find_first_time_above(watermark)
        if lag_ms is not None and lag * 1000 > lag_ms:
            self.add_violation(
                "RD-08 lag_ms is not an upper bound", read, f"lag_ms {lag_ms}, actual at least {lag * 1000:.0f}"
            )
        is_met = watermark >= parameters.get("min_watermark", 0) and (
            "max_lag" not in parameters or (lag_ms is not None and lag_ms <= int(parameters["max_lag"][:-2]))
        )
        if read["status"] in (200, 404, 412) and is_met == (read["status"] == 412):
            self.add_violation("RD-05 freshness demand", read, f"status {read['status']} at {label}")
        if read["status"] == 412 and not label["stale"] and read["end"] - read["start"] < 0.99:
            self.add_violation("RD-06 refusal before freshness_timeout", read, str(label))
        if lag > MAX_LAG_SECONDS and not read["pit"] and not self.is_excused(read, read["start"] - lag, True):
            self.suspects[f"BR-02 lag in {read['region']}"].append((read, lag))

    def check_real_time_order(self) -> None:
        reads = [read for read in self.reads if not read["pit"]]
        for region in {read["region"] for read in reads}:
            regional = [read for read in reads if read["region"] == region]
            earlier_reads = PrefixMaximum((r["end"], r["watermark"], r) for r in regional)
            refreshes = [
                (e["end"], self.acknowledged.find_maximum(e["start"])[0], e)
                for e in self.events["refresh"]
                if e["region"] == region and e["status"] == 200
            ]
            refreshes += [
                (w["end"], max(o.get("seq_no", 0) for o in w["operations"]), w)
                for w in self.events["write"]
                if w["region"] == region and "refresh" in w["parameters"]
            ]
            earlier_refreshes, generations = PrefixMaximum(refreshes), defaultdict(list)
            for read in regional:
                for rule, earlier in (
                    ("RD-02 watermark decreased", earlier_reads),
                    ("WR-15 refresh", earlier_refreshes),
                ):
                    minimum, event = earlier.find_maximum(read["start"])
                    if read["watermark"] < minimum:
                        self.add_violation(
                            rule, read, f"{read['watermark']} after {minimum} at {self.format_event(event)}"
                        )
                if "generation" not in read["parameters"]:
                    generations[read["index"]].append((read["end"], int(read["headers"][1]), read))
            for entries in generations.values():
                earlier = PrefixMaximum(entries)
                for _, generation, read in entries:
                    if generation < max(1, earlier.find_maximum(read["start"])[0]):
                        self.add_violation(
                            "RB-02 generation decreased",
                            read,
                            f"{generation} after {earlier.find_maximum(read['start'])[0]}",
                        )
        shard_counts = {}
        for read in self.reads:
            for view in read["views"]:
                if view.get("label"):
                    key = (view["index"], view["label"]["generation"])
                    if shard_counts.setdefault(key, view["shard_count"]) != view["shard_count"]:
                        self.add_violation(
                            "RB-02 two layouts under one generation", read, f"{key}: {view['shard_count']} shards"
                        )
        self.statistics["generations"] = len(shard_counts)

    def list_faults(self, start: float, end: float) -> list[dict]:
        return [fault for fault in self.events["fault"] if fault["start"] <= end and start <= fault["end"] + 0.5]

    def is_excused(self, event: dict, start: float, needs_home: bool) -> bool:
        for fault in self.list_faults(start, event["end"]):
            affects_path = fault["region"] == event["region"] or (needs_home and fault["region"] == self.meta["home"])
            if (
                fault["node"] == event["node"]
                or (fault["name"] in ("kill_region", "restart_majority") and affects_path)
                or (fault["name"] == "cut_region" and needs_home and affects_path)
            ):
                return True
        return False

    def check_availability(self) -> None:
        for event in self.events["read"] + self.events["write"]:
            is_write = event["type"] == "write"
            if event.get("pit") or {"generation", "timeout"} & event["parameters"].keys():
                continue
            status = max(o["status"] for o in event["operations"]) if is_write else event["status"]
            error = (
                event.get("error")
                or (is_write and next((o["error"] for o in event["operations"] if "error" in o), ""))
                or ""
            )
            if not is_write and status in (200, 404, 412) and None in (event["headers"][i] for i in range(4)):
                self.add_violation("RD-03 labels", event, f"headers {event['headers']}")
            if status == 500 or status == 400:
                self.add_violation("FT-01 unexpected status", event, f"{status} {error}")
            if (status >= 429 or "timed out" in error) and not self.is_excused(event, event["start"], is_write):
                reason = re.sub(r"\d+", "N", error)[:110]
                self.suspects[f"FT-02 {event['type']} in {event['region']} got {status}: {reason}"].append(
                    (event, event["end"] - event["start"])
                )
        for fault in self.events["fault"]:
            self.statistics[f"fault {fault['name']}"] += 1
            if not fault["recovered"] or fault.get("error"):
                self.add_violation(
                    "FT-01 no recovery", fault, f"{fault['name']} in {fault['region']}: {fault.get('error')}"
                )
        for event in self.events["final"]:
            if event["status"] != 200:
                self.add_violation("FT-01 no recovery", event, str(event["health"].get("problems")))

    def check_history(self) -> "Checker":
        self.collect_writes()
        self.resolve_unknown_writes()
        for key, document in self.documents.items():
            self.check_document(key, document)
        for read in self.reads:
            self.statistics[f"read {read['status']}"] += 1
            self.check_labels(read)
            for view in read["views"]:
                self.check_view(read, view)
        self.check_totals()
        self.check_real_time_order()
        self.check_availability()
        return self

    def print_report(self, example_count: int) -> None:
        print(dict(sorted(self.statistics.items())))
        origin = self.meta["start"]
        for rule, entries in sorted(self.suspects.items()):
            episodes = []
            for entry in sorted(entries, key=lambda entry: entry[0]["start"]):
                if not episodes or entry[0]["start"] > episodes[-1][-1][0]["end"] + 2:
                    episodes.append([])
                episodes[-1].append(entry)
            for episode in episodes:
                start, end, seconds = episode[0][0]["start"], episode[-1][0]["end"], max(e[1] for e in episode)
                faults = [
                    f"{f['name']}:{f['node'] or f['region']}{'*' * bool(f.get('was_leader'))}@{f['start'] - origin:.0f}-"
                    f"{f['healed'] - origin:.0f}-{f['end'] - origin:.0f}"
                    for f in self.list_faults(start - 4, end)
                ]
                print(
                    f"SUSPECT {rule}: {len(episode)} requests at {start - origin:.1f}-{end - origin:.1f}s, up to {seconds:.1f}s, "
                    f"indexes {sorted({e[0].get('index', '') for e in episode})}, faults {faults}"
                )
        for rule, messages in sorted(self.violations.items()):
            print(f"VIOLATION {rule}: {len(messages)}", *messages[:example_count], sep="\n    ")


def run_self_test(events: list[dict]) -> int:
    """Mutates one event at a time, and checks that the rule's violation count rises."""
    checker = Checker(events).check_history()
    middle = checker.reads[len(checker.reads) // 2]["watermark"] // 2
    reads = [
        r
        for r in checker.reads
        if r["status"] == 200 and not r["pit"] and not r["parameters"] and r["watermark"] > middle
    ]

    def is_exact(read: dict, entry: list) -> bool:
        return not checker.documents[read["index"], entry[0]].find_record(read["watermark"]).is_ambiguous

    def find_tombstone(read: dict) -> list | None:
        for key, entry in checker.iterate_observations(read["views"][0]):
            document = checker.documents[key]
            live = [r for r in document.records if isinstance(r.source, dict) and r.seq_no < read["watermark"]]
            if entry is None and live and document.find_record(read["watermark"]).source is None:
                return [key[1], live[-1].seq_no, live[-1].version, live[-1].source]

    search = next(
        r
        for r in reads
        if r["kind"] == "search"
        and r["views"][0]["documents"]
        and is_exact(r, r["views"][0]["documents"][0])
        and find_tombstone(r)
    )
    lagging = next(r for r in reads if r["start"] - checker.acknowledged.find_first_time_above(r["watermark"]) > 0.01)
    count, multi = (next(r for r in reads if r["kind"] == kind and r["views"]) for kind in ("count", "msearch"))
    visible = next(
        record.operation
        for document in checker.documents.values()
        for previous, record in itertools.pairwise(document.records)
        if record.confirmed_watermark
        and not previous.is_ambiguous
        and record.seq_no > middle
        and "result" in record.operation
        and len(record.operation["write"]["operations"]) == 1
    )["write"]
    bulk = next(w for w in checker.events["write"] if sum(o.get("result") == "updated" for o in w["operations"]) > 2)
    conflict = next(w for w in checker.events["write"] if w["status"] == 409 and w["operations"][0]["index"] == "hot")
    unrefreshed = checker.acknowledged.find_maximum(lagging["start"])[1]

    def remove_result(event: dict, status: int) -> None:
        event["operations"][0]["status"] = status
        for name in ("seq_no", "version", "result"):
            del event["operations"][0][name]

    def expire_write(event: dict) -> None:
        remove_result(event, 503)
        event.update(start=checker.meta["start"], end=checker.meta["start"], parameters={"timeout": "1ms"})

    def set_item(container: Any, position: Any, value: Any) -> None:
        container[position] = value

    mutations = [
        ("WR-01 saved write is missing", search, lambda e: e["views"][0]["documents"].pop(0)),
        ("BR-04 deleted document is visible", search, lambda e: e["views"][0]["documents"].append(find_tombstone(e))),
        ("RD-01 wrong version", search, lambda e: set_item(e["views"][0]["documents"][0], 2, 10**6)),
        ("WR-12 wrong source", search, lambda e: e["views"][0]["documents"][0][3].update(value=-1)),
        ("RD-01 hits differ from aggregations", search, lambda e: e["views"][0].update(sum=-1)),
        ("RD-01 wrong total", count, lambda e: e["views"][0].update(count=10**6)),
        ("RD-02 watermark decreased", search, lambda e: set_item(e["headers"], 0, "1")),
        ("RB-02 generation decreased", search, lambda e: set_item(e["headers"], 1, "999")),
        ("RB-02 two layouts under one generation", search, lambda e: e["views"][0].update(shard_count=99)),
        ("RD-03 labels", search, lambda e: e.update(label=None)),
        ("RD-04 one read point", multi, lambda e: e["views"][0]["label"].update(watermark=1)),
        ("RD-05 freshness demand", search, lambda e: e.update(parameters={"min_watermark": e["watermark"] + 1})),
        ("RD-08 lag_ms is not an upper bound", lagging, lambda e: set_item(e["headers"], 2, "1")),
        (
            "RD-09 stale flag",
            search,
            lambda e: set_item(e["headers"], 3, "false" if e["headers"][3] == "true" else "true"),
        ),
        ("RD-10 partial result", search, lambda e: e["views"][0].update(partial=True)),
        ("WR-02 refused or repeated write is visible", visible, lambda e: remove_result(e, 429)),
        ("WR-04 write after its timeout", visible, expire_write),
        ("WR-03 real-time order", visible, lambda e: e.update(start=e["start"] + 10**4, end=e["end"] + 10**4)),
        ("WR-07 write result", visible, lambda e: e["operations"][0].update(status=299)),
        ("WR-07 refusal or noop", conflict, lambda e: e["operations"][0].update(status=410)),
        ("WR-13 bulk order", bulk, lambda e: e["operations"].reverse()),
        ("WR-15 refresh", unrefreshed, lambda e: e.update(region=lagging["region"], parameters={"refresh": "true"})),
    ]
    missed_count = 0
    for rule, original, mutate_event in mutations:
        mutated = copy.deepcopy(original)
        mutate_event(mutated)
        result = Checker([mutated if event is original else event for event in events]).check_history()
        is_detected = len(result.violations[rule]) > len(checker.violations[rule])
        missed_count += not is_detected
        gc.collect()
        print(f"{'detected' if is_detected else 'MISSED'}: {rule}")
    return missed_count


def load_events(output_directory: str) -> list[dict]:
    return [
        json.loads(line)
        for path in sorted(Path(output_directory).glob("*.jsonl"))
        for line in open(path)
        if line.endswith("\n")
    ]


if __name__ == "__main__":
    gc.disable()
    recorded_events = load_events(sys.argv[1])
    if "--self-test" in sys.argv:
        sys.exit(1 if run_self_test(recorded_events) else 0)
    outcome = Checker(recorded_events).check_history()
    outcome.print_report(50 if "--verbose" in sys.argv else 4)
    sys.exit(1 if outcome.violations else 0)
