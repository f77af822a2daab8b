"""CL-12: `load` exits with 0 after taking one of two valid readings of a CSV file.

A single column of lists with numbers is read as a table below a title, and two stray quotes in one column join the rows
between them. With --control the cells have neither lists nor quotes.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import read_sources, run_load

FILES = {"lists": "size\nS|M\n38|40\n42|44\n", "quotes": 'id,title\n1,"Retro desk\n2,Lamp\n3,TV 27"\n'}


def reproduce() -> list[str]:
    violations = []
    with Cluster("--regions", 1) as cluster:
        url, path = cluster.get_url(), cluster.directory / "rows.csv"
        for index, text in FILES.items():
            path.write_text(text.replace("|", " or ").replace('"', "") if IS_CONTROL else text)
            if run_load(url, index, path).returncode == 0 and len(sources := read_sources(url, index)) != 3:
                violations.append(f"[{index}]: load exited with 0 and saved {sources}, expected 3 documents")
    return violations


run_reproduction(reproduce)
