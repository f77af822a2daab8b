"""Times nested queries, more_like_this and two analyzers on Tidemark and OpenSearch: compare.py TIDEMARK_URL OPENSEARCH_URL

One shard, one client, alternating batches of requests that never repeat. Every first page is compared by its total."""
import http.client, itertools, json, random, statistics, sys, time, urllib.parse

SIZES = ["XS", "S", "M", "L", "XL", "XXL"]
WORDS = [f"w{rank}" for rank in range(20000)]
WEIGHTS = list(itertools.accumulate(1 / (rank + 10) for rank in range(len(WORDS))))
PARTS = ["winter", "kinder", "jacke", "schuh", "leder", "sommer", "hose", "mantel"]
DEFINITION = {
    "settings": {"number_of_shards": 1, "number_of_replicas": 0, "analysis": {
        "filter": {"parts": {"type": "dictionary_decompounder", "word_list": PARTS}},
        "analyzer": {"path": {"tokenizer": "path_hierarchy"}, "parts": {"tokenizer": "standard", "filter": ["parts"]}}}},
    "mappings": {"dynamic": "strict", "properties": {
        "text": {"type": "text"}, "category": {"type": "keyword"}, "created": {"type": "long"},
        "path": {"type": "text", "analyzer": "path", "search_analyzer": "keyword"}, "kind": {"type": "text", "analyzer": "parts"},
        "variants": {"type": "nested", "properties": {
            "size": {"type": "keyword"}, "in_stock": {"type": "boolean"}, "price": {"type": "float"}, "color": {"type": "text"}}}}}}


def send_request(connection, method, path, body=""):
    connection.request(method, path, body if isinstance(body, str) else json.dumps(body), {"Content-Type": "application/json"})
    response = connection.getresponse()
    content = response.read()
    assert response.status < 300, content[:500]
    return content


def create_text(rng, word_count):
    return " ".join(rng.choices(WORDS, cum_weights=WEIGHTS, k=word_count))


def create_listing(rng):
    variants = [{"size": rng.choice(SIZES), "in_stock": rng.random() < 0.6, "price": round(rng.uniform(1, 200), 2), "color": create_text(rng, 2)}
                for _ in range(rng.randint(1, 7))]
    return {"text": create_text(rng, 40), "category": f"c{rng.randrange(100)}", "created": rng.randrange(1 << 40), "variants": variants,
            "path": f"/a{rng.randrange(10)}/b{rng.randrange(10)}/c{rng.randrange(10)}", "kind": "".join(rng.sample(PARTS, 2))}


def create_searches(rng, count):
    variant = {"nested": {"path": "variants", "query": {"bool": {"filter": [
        {"term": {"variants.size": rng.choice(SIZES)}}, {"term": {"variants.in_stock": True}}, {"range": {"variants.price": {"lt": rng.uniform(20, 40)}}}]}}}}
    recent = {"range": {"created": {"gte": rng.randrange(1 << 30)}}}
    by_date = {"sort": {"created": "desc"}}
    return {
        "variant filter, word by score": {"query": {"bool": {"must": {"match": {"text": rng.choice(WORDS[50:500])}}, "filter": variant}}},
        "variant filter, category by date": {"query": {"bool": {"filter": [{"term": {"category": f"c{rng.randrange(100)}"}}, variant]}}, **by_date},
        "variant filter alone by date": {"query": variant, **by_date},
        "variant filter alone, exact count": {"query": variant, "track_total_hits": True, "size": 0},
        "scored text in a variant": {"query": {"nested": {"path": "variants", "query": {"match": {"variants.color": create_text(rng, 3)}}}}},
        "more_like_this by id": {"query": {"more_like_this": {"fields": ["text"], "like": {"_id": str(rng.randrange(count))}, "min_term_freq": 1}}},
        "more_like_this by text, any term": {"query": {"more_like_this": {"fields": ["text"], "like": create_text(rng, 8), "min_term_freq": 1, "minimum_should_match": 0}}},
        "path_hierarchy by date": {"query": {"bool": {"filter": [{"match": {"path": f"/a{rng.randrange(10)}/b{rng.randrange(10)}"}}, recent]}}, **by_date},
        "decompounder by date": {"query": {"bool": {"filter": [{"match": {"kind": rng.choice(PARTS)}}, recent]}}, **by_date}}


def compare_size(connections, count):
    rng = random.Random(count)
    bulks = ["".join(f'{{"index":{{"_id":"{number}"}}}}\n{json.dumps(create_listing(rng))}\n' for number in range(start, start + 2000))
             for start in range(0, count, 2000)]
    for name, connection in connections.items():
        send_request(connection, "PUT", f"/l{count}", DEFINITION)
        start = time.perf_counter()
        for bulk in bulks:
            assert not json.loads(send_request(connection, "POST", f"/l{count}/_bulk", bulk))["errors"]
        send_request(connection, "POST", f"/l{count}/_refresh")
        print(f"{count} listings: {name} loaded in {time.perf_counter() - start:.1f} s", flush=True)
    time.sleep(12)
    for kind in create_searches(rng, count):
        medians = {name: [] for name in connections}
        different_count = 0
        for batch_size in (1000 if count < 50000 else 150, 60, 60, 60):
            searches = [json.dumps({"size": 24, **create_searches(rng, count)[kind]}) for _ in range(batch_size)]
            totals = []
            for name, connection in connections.items():
                durations, responses = [], []
                for search in searches:
                    start = time.perf_counter()
                    responses.append(send_request(connection, "POST", f"/l{count}/_search", search))
                    durations.append(1000 * (time.perf_counter() - start))
                medians[name].append(statistics.median(durations))
                totals.append([json.loads(response)["hits"]["total"]["value"] for response in responses])
            different_count += sum(first != second for first, second in zip(*totals))
        print(f"| {kind} | " + " | ".join(f"{min(values[1:]):.2f} to {max(values[1:]):.2f}" for values in medians.values()) + f" | {different_count} |", flush=True)


connections = {name: http.client.HTTPConnection(urllib.parse.urlparse(url).netloc) for name, url in zip(("Tidemark", "OpenSearch"), sys.argv[1:])}
for listing_count in (10000, 400000):
    compare_size(connections, listing_count)
