"""CL-10, CL-12: load saves other dates than the file has, and exits with 0.

With --control, each value has exactly the form of --date-format.
"""

from clients_support import run_load, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction

EXPECTED_DAY = "2024-01-02"
# By index name: the file and --date-format of the trigger, and those of the control.
CASES = {
    "unpadded": (("id,created\n1,1.2.2024\n", "MM.dd.yyyy"), ("id,created\n1,01.02.2024\n", "MM.dd.yyyy")),
    "time": (("id,created\n1,01.02.2024 10:30\n", "MM.dd.yyyy"), ("id,created\n1,01.02.2024\n", "MM.dd.yyyy")),
    "number": (('{"id":1,"created":20240102}\n', "yyyyMMdd"), ('{"id":1,"created":"20240102"}\n', "yyyyMMdd")),
    "compact": (("id,created\n1,202401021030\n", None), ("id,created\n1,202401021030\n", "yyyyMMddHHmm")),
}


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:
        url, path = cluster.get_url(), cluster.directory / "listings.txt"
        for index, (trigger, control) in CASES.items():
            text, date_format = control if IS_CONTROL else trigger
            path.write_text(text)
            options = ["--type", "created=date", *(["--date-format", date_format] if date_format else [])]
            result = run_load(url, index, path, *options)
            if result.returncode != 0:
                if IS_CONTROL:
                    raise RuntimeError(f"load into [{index}] exited with {result.returncode}: {result.stderr}")
                continue
            hits = send_checked("POST", f"{url}/{index}/_search", {"docvalue_fields": ["created"]}).body["hits"]["hits"]
            saved_date = hits[0]["fields"]["created"][0]
            if not saved_date.startswith(EXPECTED_DAY):
                violations.append(f"{index}: {text!r} with {options} is {saved_date}, expected {EXPECTED_DAY}")
    return violations


run_reproduction(reproduce)
