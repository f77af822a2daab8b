"""SC-05: a bulk that has started sends further sub-batches to home long after its key has been revoked.

The bulk enters in a region whose link to home has 4 Mbit/s. --control sends it after the revocation.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from security_support import require_success, send_secure_request

SUB_BATCH_ITEM_COUNT = 2000
ITEM_COUNT = 30 * SUB_BATCH_ITEM_COUNT


def reproduce() -> list[str]:
    body = "".join(f'{{"index":{{}}}}\n{{"note":"{os.urandom(60).hex()}"}}\n' for _ in range(ITEM_COUNT)).encode()
    with Cluster("--regions", 2, "--secure", "--bandwidth", "4mbit") as cluster, ThreadPoolExecutor(1) as executor:
        home_url, url = f"{cluster.get_url()}/listings", f"{cluster.get_url('us-west')}/listings"

        def count_documents() -> int:
            require_success(send_secure_request(cluster, "admin", "POST", f"{home_url}/_refresh"))
            return require_success(send_secure_request(cluster, "admin", "GET", f"{home_url}/_count")).body["count"]

        def send_bulk() -> None:
            send_secure_request(cluster, "write", "POST", f"{url}/_bulk?filter_path=errors", body)

        require_success(send_secure_request(cluster, "admin", "PUT", url, {}))
        bulk = None if IS_CONTROL else executor.submit(send_bulk)
        time.sleep(2)
        for key_file in cluster.directory.rglob("api-keys.txt"):
            lines = key_file.read_text().splitlines(keepends=True)
            key_file.write_text("".join(line for line in lines if not line.startswith("write ")))
        if not wait_until(lambda: send_secure_request(cluster, "write", "GET", url).status == 401, 10):
            raise RuntimeError("the revoked key is still accepted after 10 s")
        earlier_count = count_documents()
        if not IS_CONTROL and not 0 < earlier_count < ITEM_COUNT / 2:
            raise RuntimeError(f"{earlier_count} of {ITEM_COUNT} items were saved at the revocation")
        (bulk or executor.submit(send_bulk)).result()
        later_count = count_documents() - earlier_count
        print(f"{earlier_count=} {later_count=}")
        return [f"a revoked key saved {later_count} documents"] if later_count > SUB_BATCH_ITEM_COUNT else []


run_reproduction(reproduce)
