"""CL-02: the documented elasticdump command omits whole batches after a link cut, and exits with 0.

While home is unreachable, a bulk gets HTTP 200 with 503 in every item. elasticdump repeats only a request whose own
status is 5xx, and by default only prints failed items. The command comes from docs/migration.md, with a file as its input.
The copy passes if it is complete, or if its exit code is not 0. --control omits the cut. Needs npm.
"""

import json
import os
import subprocess

from clients_support import count_documents, create_index, install_elasticdump, read_migration_commands, refresh_index
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until

DOCUMENT_COUNT = 30_000
# The cut ends at the second failed bulk, because the first may have been saved before the cut.
MAX_CUT_SECONDS = 130


def reproduce() -> list[str]:
    with Cluster("--regions", 2) as cluster:
        url = cluster.get_url("us-west")
        create_index(url, "listings", {"price": {"type": "long"}})
        input_path, log_path = cluster.directory / "listings.json", cluster.directory / "elasticdump.log"
        rows = ({"_id": str(number), "_version": 1, "_source": {"price": number}} for number in range(DOCUMENT_COUNT))
        input_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        command = next(
            line for line in read_migration_commands("Copy the documents").splitlines() if "elasticdump" in line
        )
        command = command.replace("$OPENSEARCH/listings", str(input_path))
        with log_path.open("w") as log:
            process = subprocess.Popen(
                ["timeout", "400", "bash", "-c", command],
                cwd=install_elasticdump(cluster.directory),
                env={**os.environ, "TIDEMARK": url},
                stdout=log,
                stderr=log,
            )
        try:
            if not wait_until(lambda: "wrote" in log_path.read_text(), 120):
                raise RuntimeError(f"elasticdump wrote no batch in 120 s: {log_path.read_text()[-500:]}")
            if not IS_CONTROL:
                cluster.run_local("cut", "us-west")
                if process.poll() is not None:
                    raise RuntimeError("elasticdump ended before the cut")
                wait_until(
                    lambda: process.poll() is not None or log_path.read_text().count("wrote 0") >= 2, MAX_CUT_SECONDS
                )
                cluster.run_local("heal")
            exit_code = process.wait()
        finally:
            process.terminate()
        refresh_index(url, "listings")
        copied_count = count_documents(url, "listings")
        last_line = log_path.read_text().splitlines()[-1]
        print(f"exit code {exit_code}, {copied_count} of {DOCUMENT_COUNT} documents, last line: {last_line}")
        if exit_code == 0 and copied_count != DOCUMENT_COUNT:
            return [f"elasticdump exited with 0, but {DOCUMENT_COUNT - copied_count} documents are missing"]
    return []


run_reproduction(reproduce)
