"""Compares random searches on one shard of 700,000 documents with a Python model, across deletes, a rebuild and a restart.

Arguments: SEED [LOCAL_UP_OPTIONS]
"""
import collections, heapq, json, random, sys, time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterable
from harness import Cluster, run_reproduction, send_request
from history_support import require_status, wait_for_green
from rebuild_support import wait_for_rebuild_state

DOCUMENT_COUNT = 700_000
draw = random.Random(int(sys.argv[1]))
documents = {}
MAPPINGS = {
    "properties": {
        "n": {"type": "long"},
        "price": {"type": "long"},
        "sparse": {"type": "integer"},
        "tags": {"type": "keyword"},
        "brand": {"type": "keyword"},
        "title": {"type": "text"},
    }
}


def create_word() -> str:
    return f"w{int(draw.paretovariate(0.5)) % 3000}"


def create_source(n: int) -> dict:
    source = {
        "n": n,
        "price": draw.randrange(1000),
        "brand": f"b{int(draw.paretovariate(0.7)) % 500}",
        "tags": [f"t{draw.randrange(12)}" for _ in range(draw.randrange(3))],
        "title": " ".join(create_word() for _ in range(draw.randrange(1, 5))),
    }
    if draw.random() < 0.02:
        source["sparse"] = draw.randrange(50)
    return source


def send_changes(url: str, changes: list) -> None:
    for start in range(0, len(changes), 4000):
        batch = changes[start : start + 4000]
        text = "".join(
            f'{{"delete":{{"_id":"{n}"}}}}\n' if s is None else f'{{"index":{{"_id":"{n}"}}}}\n{json.dumps(s)}\n'
            for n, s in batch
        )
        while send_request("POST", f"{url}/large/_bulk?filter_path=errors", text, 90).body != {"errors": False}:
            time.sleep(0.5)
        for n, s in batch:
            if s is None:
                documents.pop(n, None)
            else:
                documents[n] = s


def build_postings() -> dict:
    postings = collections.defaultdict(set)
    for n, s in documents.items():
        words = s["title"].split()
        for key in [
            ("brand", s["brand"]),
            ("price", s["price"]),
            ("sparse", s.get("sparse")),
            *(("tags", t) for t in s["tags"]),
            *(("title", w) for w in words),
            *(("phrase", p) for p in zip(words, words[1:]) if len(p[0]) + len(p[1]) == 4),
        ]:
            postings[key].add(n)
    return postings


def create_query(postings: dict, all_ids: set, depth: int) -> tuple[dict, set]:
    def union_values(field: str, values: Iterable) -> set:
        return set().union(*(postings[field, v] for v in values))

    kind = draw.randrange(14 if depth else 9)
    if kind == 0:
        v = f"b{draw.choice([1, 2, 3, 40, 300])}"
        return {"term": {"brand": v}}, postings["brand", v]
    if kind == 1:
        vs = [f"b{draw.randrange(60)}" for _ in range(draw.choice([2, 30]))]
        return {"terms": {"brand": vs}}, union_values("brand", vs)
    if kind == 2:
        a = draw.randrange(1000)
        b = a + draw.choice([1, 20, 500])
        return {"range": {"price": {"gte": a, "lt": b}}}, union_values("price", range(a, b))
    if kind == 3:
        ws = [create_word() for _ in range(draw.randrange(1, 4))]
        return {"match": {"title": " ".join(ws)}}, union_values("title", ws)
    if kind == 4:
        p = (f"w{draw.randrange(1, 5)}", f"w{draw.randrange(1, 9)}")
        return {"match_phrase": {"title": " ".join(p)}}, postings["phrase", p]
    if kind == 5:
        return {"exists": {"field": "sparse"}}, union_values("sparse", range(50))
    if kind == 6:
        v = f"t{draw.randrange(12)}"
        return {"term": {"tags": v}}, postings["tags", v]
    if kind == 7:
        a = draw.randrange(DOCUMENT_COUNT)
        b = a + draw.choice([100, 300000])
        return {"range": {"n": {"gte": a, "lt": b}}}, all_ids.intersection(range(a, b))
    if kind == 8:
        p = f"w{draw.randrange(2, 30)}"
        return {"prefix": {"title": p}}, union_values("title", [w for i in range(3000) if (w := f"w{i}").startswith(p)])
    clauses, matches = {}, all_ids
    for occur in draw.sample(["must", "filter", "must_not", "should"], draw.choice([1, 2, 2, 3])):
        children = [
            create_query(postings, all_ids, depth - 1) for _ in range(draw.choice([2, 3]) if occur == "should" else 1)
        ]
        clauses[occur] = [c[0] for c in children]
        sets = [c[1] for c in children]
        if occur == "should":
            clauses["minimum_should_match"] = m = draw.choice([1, 1, 2])
            matches = matches & (
                set().union(*sets) if m == 1 else set().union(*(a & b for i, a in enumerate(sets) for b in sets[:i]))
            )
        else:
            matches = matches - sets[0] if occur == "must_not" else matches & sets[0]
    return {"bool": clauses}, matches


def check_searches(cluster: Cluster, phase: str, seconds: float) -> list[str]:
    url = cluster.get_url()
    require_status(send_request("POST", f"{url}/_refresh"), 200)
    postings, all_ids, violations, count = build_postings(), set(documents), [], 0
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        query, matches = create_query(postings, all_ids, 2)
        count += 1
        sign = draw.choice([1, -1])
        bodies = [
            {
                "size": 0,
                "track_total_hits": True,
                "aggs": {"s": {"sum": {"field": "price"}}, "b": {"terms": {"field": "brand", "size": 500}}},
            },
            {"sort": [{"price": "asc" if sign == 1 else "desc"}, "n"], "track_total_hits": draw.choice([False, 100])},
            {"track_total_hits": False},
            {"track_total_hits": True, "aggs": {"t": {"terms": {"field": "tags"}}}},
        ]
        with ThreadPoolExecutor(4) as pool:
            responses = list(
                pool.map(lambda b: send_request("POST", f"{url}/large/_search", {"query": query, **b}), bodies)
            )
        if any(r.status != 200 for r in responses):
            violations.append(f"{phase} {query} {[str(r.body)[:200] for r in responses if r.status != 200]}")
            continue
        a, b, c, d = (r.body for r in responses)
        checks = {
            "count": (a["hits"]["total"]["value"], len(matches)),
            "scored count": (d["hits"]["total"]["value"], len(matches)),
            "sum": (a["aggregations"]["s"]["value"], sum(documents[n]["price"] for n in matches)),
            "terms": (
                {x["key"]: x["doc_count"] for x in a["aggregations"]["b"]["buckets"]},
                dict(collections.Counter(documents[n]["brand"] for n in matches)),
            ),
            "sort": (
                [h["_source"] for h in b["hits"]["hits"]],
                [documents[n] for n in heapq.nsmallest(10, matches, key=lambda n: (sign * documents[n]["price"], n))],
            ),
            "hits": (sum(int(h["_id"]) in matches for h in c["hits"]["hits"]), min(10, len(matches))),
            "pruning": (
                [
                    (x["_score"], y["_score"])
                    for x, y in zip(c["hits"]["hits"], d["hits"]["hits"])
                    if abs(x["_score"] - y["_score"]) > 1e-4
                ],
                [],
            ),
        }
        violations += [
            f"{phase} {name}: {str(actual)[:150]} != {str(expected)[:150]} for {json.dumps(query)}"
            for name, (actual, expected) in checks.items()
            if actual != expected
        ]
    sizes = sorted(
        {
            (f.stat().st_size >> 20, f.name)
            for f in cluster.directory.glob("data/*/index/*/commit-*/*")
            if f.suffix in (".src", ".dvd", ".cfs") and f.exists()
        }
    )[-5:]
    print(time.strftime("%T"), phase, count, "queries", len(violations), "violations", sizes, violations[:3])
    return violations[:5]


def run_campaign() -> list[str]:
    with Cluster("--regions", 1, *sys.argv[2:]) as cluster:
        url = cluster.get_url()
        require_status(
            send_request("PUT", f"{url}/large", {"settings": {"number_of_replicas": 0}, "mappings": MAPPINGS}), 200
        )
        send_changes(url, [(n, create_source(n)) for n in range(DOCUMENT_COUNT)])
        violations = check_searches(cluster, "loaded", 10)
        send_changes(url, [(n, draw.choice([None, create_source(n)])) for n in draw.sample(list(documents), 30000)])
        violations += check_searches(cluster, "changed", 20)
        require_status(
            send_request(
                "POST",
                f"{url}/large/_rebuild",
                {"settings": {"sort.field": "price", "sort.order": "desc", "codec": "best_compression"}},
            ),
            202,
        )
        send_changes(url, [(n, draw.choice([None, create_source(n)])) for n in draw.sample(list(documents), 30000)])
        wait_for_rebuild_state(url, "large", "active")
        send_changes(url, [(n, draw.choice([None, create_source(n)])) for n in draw.sample(list(documents), 10000)])
        violations += check_searches(cluster, "rebuilt", 25)
        wait_for_green(url)
        return violations


run_reproduction(run_campaign)
