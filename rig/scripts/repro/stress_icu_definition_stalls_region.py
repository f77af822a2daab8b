"""An accepted change of ICU filters takes many seconds to compile, and no index of the region advances meanwhile.

Promises LM-07 and BR-02. A definition may take 250,000,000 steps, or about two seconds. No step is counted for building a
`unicode_set_filter`, in which each property scans Unicode's tables. No field uses these filters.
Expected: the change gets 400, or writes to another index are searchable within 3 s meanwhile.

With --control, each set has as many characters, but lists ranges instead of properties.
"""

from harness import IS_CONTROL, run_reproduction
from stress_probe_support import WriteProbe
from stress_support import StressCluster, create_index, describe_response, send_timed_request

FILTER_COUNT = 300
UNICODE_SET = "[" + ("[a-z0-9A-Z]" if IS_CONTROL else r"\p{age=9.0}") * 90 + "]"
MAX_LAG_SECONDS = 3


def reproduce() -> list[str]:
    with StressCluster() as cluster:
        url = cluster.get_url()
        filters = {
            f"folding{index}": {"type": "icu_folding", "unicode_set_filter": UNICODE_SET}
            for index in range(FILTER_COUNT)
        }
        create_index(url, "listings", {"title": {"type": "text"}})
        with WriteProbe(url, "refresh=wait_for&timeout=10s") as probe:
            change = {"analysis": {"filter": filters}}
            response, seconds = send_timed_request("PUT", f"{url}/listings/_settings", change, timeout=120)
            print(f"change after {seconds} s: {describe_response(response)}")
            if response.status == 200:
                document_url = f"{url}/listings/_doc/1?refresh=wait_for&timeout=60s"
                response, seconds = send_timed_request("PUT", document_url, {"title": "coat"}, timeout=70)
                print(f"first write after {seconds} s: {describe_response(response, 60)}")
        return probe.list_violations(MAX_LAG_SECONDS)


run_reproduction(reproduce)
