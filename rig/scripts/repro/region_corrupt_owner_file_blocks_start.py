"""FT-05, FT-01: one flipped bit in node.owner makes a node refuse every start, until an operator deletes the file.

docs/guarantees.md promises that a node with a corrupt file names it and heals, with no operator. The control flips
a bit in node.topology instead.
"""

from harness import IS_CONTROL, Cluster, run_reproduction
from region_support import wait_for_green

START_COUNT = 2


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        node = "us-east-1"
        cluster.run_local("kill", node)
        path = cluster.directory / "data" / node / ("node.topology" if IS_CONTROL else "node.owner")
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
        for _ in range(START_COUNT):
            if cluster.run_local("start", node, check=False).returncode == 0:
                return (
                    []
                    if wait_for_green(cluster.get_url(), 90)
                    else [f"{node} runs, but the region is not green within 90 s"]
                )
        return [f"{node} exited at each of {START_COUNT} starts: {cluster.read_log(node).splitlines()[-1]}"]


run_reproduction(reproduce)
