"""One `_msearch` under 8 kB blocks a gateway for every client, past the request's timeout and its client's disconnection.

Promises SE-07, RD-10 and RD-12. Each of 90 items has `timeout: 1s` and a `terms` aggregation with `include: "(a?){999}"`,
which is within the limit of 1,000 expanded characters, and takes seconds to refuse as too complex. A body of up to 8 kB is
compiled on a shared event loop. Expected: plain searches of other clients through that gateway are answered meanwhile.

With --control, the expression is "a{999}". `--heap 4g` changes the heap from the default of 1g.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction
from stress_support import (
    StressCluster,
    create_index,
    describe_response,
    encode_json,
    load_documents,
    send_timed_request,
)

ITEM_COUNT = 90
PLAIN_SEARCH_COUNT = 6


def reproduce() -> list[str]:
    violations = []
    with StressCluster() as cluster, ThreadPoolExecutor(PLAIN_SEARCH_COUNT) as pool:
        create_index(cluster.get_url(), "listings", {"brand": {"type": "keyword"}}, {"number_of_shards": 3})
        load_documents(cluster.get_url(), "listings", [{"brand": "acme"}])
        terms = {"field": "brand", "include": "a{999}" if IS_CONTROL else "(a?){999}"}
        body = ("{}\n" + encode_json({"timeout": "1s", "aggs": {"a": {"terms": terms}}}) + "\n") * ITEM_COUNT
        response, seconds = send_timed_request(
            "POST", f"{cluster.get_url()}/listings/_msearch?filter_path=responses.status", body, timeout=8
        )
        print(f"_msearch of {len(body)} bytes: {seconds} s, {describe_response(response, 80)}")
        for gateway_index in 1, 0:
            search_url = f"{cluster.get_url(gateway_index=gateway_index)}/listings/_search?timeout=1s"
            results = pool.map(lambda _: send_timed_request("GET", search_url, timeout=12), range(PLAIN_SEARCH_COUNT))
            outcomes = [(response.status, seconds) for response, seconds in results]
            print(f"plain searches through gateway {gateway_index} (status, seconds): {outcomes}")
            if any(status not in (200, 429) for status, _ in outcomes):
                violations.append(
                    f"after the _msearch, plain searches through gateway {gateway_index} ended as (status, seconds): {outcomes}"
                )
    return violations


run_reproduction(reproduce)
