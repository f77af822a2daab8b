"""FT-05: five corrupt bytes in one replica's Lucene file segments_N make the node exit at every start.

The bytes replace the length of a string, which Lucene allocates before it has verified the file's checksum.
Expected: the node names the file, discards the commit and copies the shard from its peer. The control writes the same
bytes over the file's version counter, which is not a length.
"""

from pathlib import Path

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from region_support import create_index, list_replicas, log_step, require_condition, wait_for_green, write_documents

CORRUPT_BYTES = bytes([0xFF, 0xFF, 0xFF, 0xFF, 0x07])
VERSION_COUNTER_OFFSET = 40
START_COUNT = 3


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--heap", "4g") as cluster:
        url = cluster.get_url()
        create_index(url, "listings", replica_count=2)
        node = "us-east-1"
        shard_directory = (
            cluster.directory
            / "data"
            / node
            / "index"
            / next(iter(wait_until(lambda: list_replicas(cluster, "us-east"), 10)))
        )
        write_documents(url, "listings", range(100))
        require_condition(
            wait_until(
                lambda: write_documents(url, "listings", [0]) and [*shard_directory.glob("commit-*/*.si")], 60, 1
            ),
            "a commit has a segment",
        )
        wait_until(lambda: False, 7)
        cluster.run_local("kill", node)
        for path in require_condition([*shard_directory.glob("commit-*/segments_*")], "a commit exists"):
            content = path.read_bytes()
            offset = VERSION_COUNTER_OFFSET if IS_CONTROL else content.index(b"Lucene") - 1
            path.write_bytes(content[:offset] + CORRUPT_BYTES + content[offset + len(CORRUPT_BYTES) :])
            log_step(
                f"overwrote {len(CORRUPT_BYTES)} bytes at offset {offset} of {path.relative_to(cluster.directory)}"
            )

        for _ in range(START_COUNT):
            cluster.run_local("start", node, check=False)
            if not wait_until(lambda: not is_running(cluster.get_pid(node)), 15):
                return [] if wait_for_green(url) else [f"{node} runs, but the region is not green within 60 s"]
            log_step(f"{node} has exited: {cluster.read_log(node).splitlines()[-1]}")
        return [
            f"{node} exited at each of {START_COUNT} starts; its log names the file: {'segments_' in cluster.read_log(node)}"
        ]


run_reproduction(reproduce)
