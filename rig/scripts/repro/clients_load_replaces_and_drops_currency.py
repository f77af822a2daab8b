"""CL-11, CL-12: by default `load` replaces a document that the API has just created, and equates two currencies.

With --control the file has another id and one currency.
"""

from clients_support import create_index, fetch_sources, run_load, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:
        url, path = cluster.get_url(), cluster.directory / "listings.csv"
        create_index(url, "listings", {"status": {"type": "keyword"}, "price": {"type": "double"}})
        send_checked("PUT", f"{url}/listings/_doc/1?refresh=true", {"status": "sold"})
        path.write_text(f"id,status\n{2 if IS_CONTROL else 1},available\n")
        run_load(url, "listings", path)
        if (source := fetch_sources(url, "listings")["1"]) != {"status": "sold"}:
            violations.append(f"the document that the API created was replaced with {source}")

        for price in ["$20"] if IS_CONTROL else ["€10", "50¢"]:
            path.write_text(f"id,price\n3,$10\n4,{price}\n")
            exit_code = run_load(url, "listings", path).returncode
            if (exit_code == 0) != IS_CONTROL:
                violations.append(f"the prices $10 and {price} gave the exit code {exit_code}")
    return violations


run_reproduction(reproduce)
