"""Prints OpenSearch's CPU per search, by class. Arguments: its URL, its process id, and a file from AggregationFile.java."""

import collections
import http.client
import pathlib
import sys


def read_cpu_microseconds(process_id: str) -> float:
    """Sums the threads of the process, without the JIT compiler's."""
    tasks = pathlib.Path(f"/proc/{process_id}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks if "Compiler" not in (task / "comm").read_text()) / 1000


def measure_searches(connection: http.client.HTTPConnection, process_id: str, bodies: list[str]) -> int:
    start = read_cpu_microseconds(process_id)
    for body in bodies:
        # Under writes, each refresh empties the request cache.
        connection.request("POST", "/listings/_search?request_cache=false", body, {"Content-Type": "application/json"})
        assert b'"aggregations"' in connection.getresponse().read(), body
    return round((read_cpu_microseconds(process_id) - start) / len(bodies))


def main(url: str, process_id: str, path: str) -> None:
    bodies_by_class: dict[str, list[str]] = collections.defaultdict(list)
    for line in pathlib.Path(path).read_text().splitlines():
        name, body = line.split("\t")
        if not name.startswith("facets/"):
            bodies_by_class[name].append(body)
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    rounds = [{name: measure_searches(connection, process_id, bodies) for name, bodies in bodies_by_class.items()} for _ in range(4)]
    for name in sorted(bodies_by_class):
        print(f"{name:32} {[results[name] for results in rounds[1:]]} us")


if __name__ == "__main__":
    main(*sys.argv[1:])
