"""SE-07: the values of large hits, date math, date formats and `mapping` rules occupy a node for seconds.

--control sends small inputs.
"""

from harness import IS_CONTROL, run_reproduction
from stress_support import (
    StressCluster,
    create_index,
    describe_response,
    encode_json,
    load_documents,
    send_timed_request,
)

MAX_SECONDS = 3


def get_count(count: int) -> int:
    return 1 if IS_CONTROL else count


def reproduce() -> list[str]:
    violations = []

    def check_duration(name: str, method: str, path: str, body: str) -> None:
        response, seconds = send_timed_request(method, url + path, body, timeout=30)
        summary = f"{name}: {describe_response(response)} after {seconds} s"
        print(summary, flush=True)
        if seconds > MAX_SECONDS or response.status == 0:
            violations.append(summary)

    with StressCluster() as cluster:
        url = cluster.get_url()
        keyword = {"type": "keyword"}
        create_index(url, "dates", {"k": keyword, "d": {"type": "date"}})
        load_documents(url, "dates", ({"k": str(number)} for number in range(256)))
        create_index(url, "large", {"t": {"type": "text"}, "k": {**keyword, "fields": {"a": keyword, "b": keyword}}})
        load_documents(url, "large", [{"t": "coat", "k": [1] * get_count(490_000)}])

        bounds = {"lte": "now" + "/w" * get_count(2_000_000), "time_zone": "Europe/Berlin"}
        check_duration(
            "date math", "POST", "/dates/_search?timeout=1s", encode_json({"query": {"range": {"d": bounds}}})
        )

        fields = [{"field": "d", "format": "y||" * get_count(330) + f"y'{number}'"} for number in range(100)]
        children = {"t": {"top_hits": {"size": 1, "docvalue_fields": fields}}}
        search = {"size": 0, "aggs": {"a": {"terms": {"field": "k", "size": 256}, "aggs": children}}}
        check_duration("date formats", "POST", "/dates/_search", encode_json(search))

        search = {"_source": False, "query": {"match": {"t": "coat now"}}, "highlight": {"fields": {"t": {}}}}
        check_duration(
            "highlights", "POST", "/large/_msearch", f"{{}}\n{encode_json({**search, 'timeout': '1s'})}\n" * 40
        )

        filters = {"m": {"type": "mapping", "mappings": ["a" * get_count(3_900_000) + "=>b"]}}
        check_duration(
            "mapping rule", "PUT", "/rules", encode_json({"settings": {"analysis": {"char_filter": filters}}})
        )
    return violations


run_reproduction(reproduce)
