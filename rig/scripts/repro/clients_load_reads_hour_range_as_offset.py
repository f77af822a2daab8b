"""`load` reads the time slot `2024-01-31 09:00 -11` as an instant with an offset, and exits with 0.

With --control, the value has the offset `-1100`.
"""


from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import describe_result, read_sources, run_load


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url, input_file = cluster.get_url(), cluster.directory / "slots.csv"
        input_file.write_text(f"id,pickup\n1,2024-01-31 09:00 {'-1100' if IS_CONTROL else '-11'}\n")
        result = run_load(url, "slots", input_file)
        if result.returncode != 0:
            return [describe_result(result)] if IS_CONTROL or "time range" not in result.stderr else []
        return [] if IS_CONTROL else [f"load exited with 0, and saved {read_sources(url, 'slots')}"]


run_reproduction(reproduce)
