"""I5: a replica takes its commits for durable, although the sync of the directory that holds the shard has failed.

Needs strace, which makes each fsync of one node's index directory fail with EIO while an index is created. After a power
loss, the shard's directory entry may be missing. Expected: the replica commits nothing until a sync succeeds. The control
injects no failure, and expects a commit.
"""

import subprocess
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from region_support import create_index, require_condition, wait_for_green, write_documents


def reproduce() -> list[str]:
    with Cluster("--regions", 1, "--index-nodes", 4) as cluster:
        url, node = cluster.get_url(), "us-east-4"
        index_directory = cluster.directory / "data" / node / "index"
        trace_file = cluster.directory / "fsync.trace"
        command = ["strace", "-f", "-qq", "-o", trace_file, "-e", "trace=fsync", "-P", index_directory]
        injection = [] if IS_CONTROL else ["-e", "inject=fsync:error=EIO"]
        tracer = subprocess.Popen([*command, *injection, "-p", str(cluster.get_pid(node))])
        try:
            time.sleep(2)
            create_index(url, "listings", replica_count=3)
            for _ in range(12):
                write_documents(url, "listings", [0])
                time.sleep(1)
            commits = [path.parent.name for path in index_directory.glob("*/commit-*/commit.state")]
        finally:
            tracer.terminate()
            tracer.wait()
        require_condition("fsync(" in trace_file.read_text(), "the node has synced the directory")
        require_condition(wait_for_green(url), "the replica has recovered")
        return [] if bool(commits) == IS_CONTROL else [f"the replica has the commits {commits}"]


run_reproduction(reproduce)
