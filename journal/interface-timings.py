#!/usr/bin/env python3
"""Times endpoints, queries and commands on Tidemark and OpenSearch; see interface-timings.md.

usage, from the project's directory: journal/interface-timings.py OPENSEARCH_PREFIX LISTING_COUNT
"""
import csv, http.client, itertools, json, os, random, shutil, statistics, subprocess, sys, tempfile, time

prefix, listing_count = sys.argv[1], int(sys.argv[2])
directory = tempfile.mkdtemp()
os.chmod(directory, 0o777)
cluster = f"--dir {directory}/cluster"
cluster_flags = f"{cluster} --regions 1 --replicas 0 --heap 4g"
ids = itertools.count()


def run_command(arguments):
    start = time.monotonic()
    result = subprocess.run(f"bin/tidemark {arguments}", shell=True, capture_output=True, text=True)
    return f"{(time.monotonic() - start) * 1000:.0f}" + (f" FAILED {result.stderr[-150:]}" if result.returncode else "")


def start_opensearch():
    home = f"{prefix}/libexec/opensearch"
    shutil.copy(f"{home}/config/log4j2.properties", directory)
    with open(f"{directory}/opensearch.yml", "w") as file:
        file.write(f"discovery.type: single-node\nnetwork.host: 127.0.0.1\nhttp.port: 0\ntransport.port: 0\n"
                   f"node.portsfile: true\npath.data: {directory}/data\npath.logs: {directory}/logs\n"
                   f"cluster.routing.allocation.disk.threshold_enabled: false\n")
    with open(f"{directory}/jvm.options", "w") as file:
        file.write(f"-Xms4g\n-Xmx4g\n-javaagent:{home}/agent/opensearch-agent.jar\n--add-modules=jdk.incubator.vector\n"
                   f"--add-opens=java.base/java.nio=ALL-UNNAMED\n-Djava.io.tmpdir={directory}\n")
    environment = dict(os.environ, OPENSEARCH_JAVA_HOME=f"{prefix}/lib/jvm", OPENSEARCH_PATH_CONF=directory,
                       OPENSEARCH_TMPDIR=directory)
    process = subprocess.Popen([f"{home}/bin/opensearch"], env=environment, cwd=directory, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL, user="nobody" if os.getuid() == 0 else None)
    while not os.path.exists(f"{directory}/logs/http.ports") and process.poll() is None:
        time.sleep(0.1)
    with open(f"{directory}/logs/http.ports") as file:
        return process, file.readline().strip()


def send_request(connection, method, path, body=None):
    text = body if body is None or isinstance(body, str) else json.dumps(body)
    start = time.monotonic()
    connection.request(method, path, text and text.encode(), {"Content-Type": "application/json"})
    response = connection.getresponse()
    content = response.read()
    failed = response.status >= 300 or b'"errors":true' in content[:60]
    return (time.monotonic() - start) * 1000, response.status if failed else None, content


def time_request(name, method, path, body=None):
    """Prints the median of the later half of the requests that fit in 0.7 s, and of at least 4."""
    cells = []
    for connection in connections:
        millis, deadline, status = [], time.monotonic() + 0.7, None
        while not status and (len(millis) < 4 or time.monotonic() < deadline):
            elapsed, status, _ = send_request(connection, method, path.replace("ID", str(next(ids))),
                                              body() if callable(body) else body)
            millis.append(elapsed)
        cells.append(f"HTTP{status}" if status else f"{statistics.median(millis[len(millis) // 2:]):.1f}")
    print(name, *cells, sep="|", flush=True)


def time_search(name, query=None, **fields):
    time_request(name, "POST", "/listings/_search", dict(fields, query=query or {"match_all": {}}))


def create_text(word_count):
    return " ".join(random.choices(words, k=word_count))


def create_bulk(count, document):
    return ('{"index":{}}\n' + json.dumps(document) + "\n") * count


def time_reads():
    common, second = sorted(set(words[:5000]), key=words[:5000].count)[-2:]
    origin = {"lat": 45, "lon": -40}
    time_request("get", "GET", "/listings/_doc/5")
    for count in (10, 10_000):
        time_request(f"mget {count}", "POST", "/listings/_mget", {"ids": [str(i * 7) for i in range(count)]})
    time_request("count", "GET", "/listings/_count")
    time_request("count match", "POST", "/listings/_count", {"query": {"match": {"description": common}}})
    time_request("msearch 100", "POST", "/listings/_msearch",
                 "".join("{}\n" + json.dumps({"query": {"match": {"title": word}}}) + "\n" for word in words[:100]))
    time_search("match_all")
    time_search("all by date", sort=[{"created": "desc"}])
    time_search("all oldest", sort=[{"created": "asc"}])
    time_search("all by price", sort=[{"price": "asc"}])
    time_search("all by seller", sort=[{"seller": "asc"}])
    time_search("from 9900", sort=[{"price": "asc"}], size=100, **{"from": 9900})
    time_search("size 10000", {"match": {"title": common}}, size=10_000)
    time_search("size 10000 filtered", {"match": {"title": common}}, size=10_000, _source=["title", "price"])
    time_search("search_after", sort=[{"price": "asc"}, {"created": "desc"}], search_after=[50_000, 0])
    time_search("common word", {"match": {"description": common}})
    time_search("exact total", {"match": {"description": common}}, track_total_hits=True)
    for count in (5, 500):
        time_search(f"OR {count}", {"match": {"description": " ".join(words[:count])}})
    time_search("multi_match", {"multi_match": {"query": " ".join(words[:3]), "fields": ["title^2", "description"]}})
    time_search("phrase", {"match_phrase": {"description": f"{common} {second}"}})
    time_search("prefix 1", {"prefix": {"description": "b"}})
    time_search("prefix keyword", {"prefix": {"seller": "seller-1"}})
    time_search("terms 10000", {"terms": {"seller": [f"seller-{i}" for i in range(10_000)]}})
    time_search("ids 1000", {"ids": {"values": [str(i * 7) for i in range(1000)]}})
    time_search("range", {"range": {"price": {"gte": 1000, "lte": 90_000}}})
    time_search("exists", {"exists": {"field": "brand"}}, track_total_hits=True)
    time_search("must_not", {"bool": {"must_not": [{"term": {"condition": "new"}}]}}, sort=[{"price": "desc"}])
    for distance in ("10km", "3000km"):
        time_search(f"geo {distance}", {"geo_distance": {"distance": distance, "location": origin}})
    time_search("geo sort", sort=[{"_geo_distance": {"location": origin}}])
    time_search("post_filter", {"match": {"title": common}}, post_filter={"term": {"condition": "new"}},
                aggs={"a": {"terms": {"field": "condition"}}})
    for name, aggregation in {
        "terms brand": {"terms": {"field": "brand"}},
        "terms seller": {"terms": {"field": "seller", "size": 10_000}},
        "terms price": {"terms": {"field": "price"}},
        "terms+stats": {"terms": {"field": "category", "size": 1500}, "aggs": {"b": {"stats": {"field": "price"}}}},
        "histogram": {"histogram": {"field": "price", "interval": 100}},
        "range": {"range": {"field": "price", "ranges": [{"from": i * 1000, "to": i * 1000 + 1000} for i in range(50)]}},
        "stats": {"stats": {"field": "price"}},
        "max": {"max": {"field": "price"}},
    }.items():
        time_search(f"agg {name}", size=1, aggs={"a": aggregation})


def time_writes():
    layout = {"settings": {"number_of_replicas": 0},
              "mappings": {"properties": {"text": {"type": "text"}, "n": {"type": "long"}}}}
    for connection in connections:
        send_request(connection, "PUT", "/small", layout)
        send_request(connection, "PUT", "/small/_doc/tiny", {"n": 0})
    large = {"text": create_text(135_000)[:1_000_000]}
    time_request("put tiny", "PUT", "/small/_doc/ID", {"n": 1})
    time_request("update tiny", "POST", "/small/_update/tiny", lambda: {"doc": {"n": next(ids)}})
    time_request("put refresh", "PUT", "/small/_doc/ID?refresh=true", {"n": 1})
    time_request("refresh", "POST", "/small/_refresh")
    time_request("bulk 10000 tiny", "POST", "/small/_bulk", create_bulk(10_000, {"n": 1}))
    time_request("bulk 100000 tiny", "POST", "/small/_bulk", create_bulk(100_000, {"n": 1}))
    time_request("put 1MB", "PUT", "/small/_doc/large", large)
    time_request("update 1MB", "POST", "/small/_update/large?refresh=true", lambda: {"doc": {"n": next(ids)}})
    time_request("get 1MB", "GET", "/small/_doc/large")
    time_request("bulk 50x1MB", "POST", "/small/_bulk?refresh=true", create_bulk(50, large))
    time_request("hits 20x1MB", "POST", "/small/_search", {"size": 20, "query": {"match": {"text": words[0]}}})
    time_request("create index", "PUT", "/indexID", layout)
    for path in ("/_cluster/health", "/listings/_mapping", "/_replication", "/metrics"):
        time_request(path, "GET", path)


def time_commands(url):
    fields = ["title", "description", "brand", "price", "created"]
    rows = [{field: source[field] for field in fields} for source in sources] * 100
    with open(f"{directory}/rows.ndjson", "w") as file:
        file.writelines(json.dumps(row) + "\n" for row in rows)
    with open(f"{directory}/rows.csv", "w") as file:
        csv.writer(file).writerows([fields] + [row.values() for row in rows])
    with open(f"{directory}/one.ndjson", "w") as file:
        file.write(json.dumps(rows[0]))
    for name, arguments in {
        "status": f"status --url {url}",
        "load 1": f"load --url {url} --index one {directory}/one.ndjson",
        "load 100000 ndjson": f"load --url {url} --index json {directory}/rows.ndjson",
        "load 100000 csv": f"load --url {url} --index csv {directory}/rows.csv",
        "verify 1": f"verify --url {url} --index one",
        "verify": f"verify --url {url} --index listings",
        "backup": f"backup --url {url} --to {directory}/backup",
        "rebuild 1": f"rebuild --url {url} --index one --shards 2",
        "rebuild": f"rebuild --url {url} --index listings --shards 3",
        "down": f"local down {cluster}",
        "restart": f"local up {cluster_flags}",
    }.items():
        print(name, run_command(arguments), sep="|", flush=True)


opensearch, opensearch_address = start_opensearch()
try:
    print("up", run_command(f"local up {cluster_flags}"), sep="|")
    with open(f"{directory}/cluster/endpoints.json") as endpoints:
        gateway_url = json.load(endpoints)["regions"]["us-east"]["gateways"][0]
    bench = f"bench --listings {listing_count} --shards 2 --replicas 0 --write-rate 1000 --duration 10s --compare-ratio 0"
    run_command(f"{bench} {cluster} & bin/tidemark {bench} --opensearch --url o=http://{opensearch_address}; wait")
    connections = [http.client.HTTPConnection(address) for address in (gateway_url[7:], opensearch_address)]
    page = send_request(connections[0], "POST", "/listings/_search", {"size": 1000})[2]
    sources = [hit["_source"] for hit in json.loads(page)["hits"]["hits"]]
    words = " ".join(source["description"] for source in sources).split()
    time_reads()
    time_writes()
    time_commands(gateway_url)
finally:
    run_command(f"local down {cluster}")
    opensearch.kill()
    opensearch.wait()
    shutil.rmtree(directory)
