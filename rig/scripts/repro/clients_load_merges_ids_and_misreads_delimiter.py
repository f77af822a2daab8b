"""`load` merges distinct ids, splits a file of one column, and refuses files whose header has one delimiter.

With --control the ids are plain integers, and no cell has another delimiter.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import read_sources, run_load

FILES = {
    "ids": "id,title\n12E3,lamp\n12000,chair\n0E1,desk\n00E2,sofa\n",
    "one-column": "title\nred|blue\ngreen|big\nold|new\n",
    "csv-with-lists": "id,title\n1,a|b|c\n2,d|e|f\n",
    "tsv-with-commas": "id\ttitle\n1\tLamp, brass, old\n2\tChair, oak, new\n",
}


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        for index, text in FILES.items():
            if IS_CONTROL:
                text = text.replace("E", "7").replace("|", " ").replace(", ", " ")
            input_file = cluster.directory / f"{index}.txt"
            input_file.write_text(text)
            result = run_load(url, index, input_file)
            row_count = len(text.splitlines()) - 1
            if result.returncode == 0 and len(sources := read_sources(url, index)) != row_count:
                violations.append(f"[{index}]: load exited with 0 and saved {sources}, expected {row_count} documents")
            if result.returncode != 0 and "-with-" in index:
                violations.append(f"[{index}]: {result.stderr.splitlines()[-1]}")
    return violations


run_reproduction(reproduce)
