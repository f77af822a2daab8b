"""A region stops advancing while its source relay reaches only a log node of the minority (BR-02, FT-11).

The leader and the region's source relay are cut from the two followers, which elect a new leader. The two other relays reach every
node. The control cuts the source relay from the old leader too. With --remote, the region is a second one, and not home.
"""

import sys
import time

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from history_support import create_index, require_status
from partition_support import ALL_ROLES, REGION_ROLES, PartitionedCluster, create_nodes, enter_network_namespace

REGION = "west" if "--remote" in sys.argv else "east"
VISIBILITY_TIMEOUT = 30


def reproduce() -> list[str]:
    log_nodes = create_nodes("east", ALL_ROLES) if REGION == "west" else create_nodes("east", "log", prefix="log")
    with PartitionedCluster({**log_nodes, **create_nodes(REGION, REGION_ROLES)}) as cluster:
        create_index(cluster.get_url(f"{REGION}-1"), "listings")
        time.sleep(3)
        leader, source_relay = cluster.wait_for_leader(), cluster.find_source_relay(REGION)
        gateway = next(node for node in cluster.list_nodes("gateway", REGION) if node != source_relay)
        document_url = f"{cluster.get_url(gateway)}/listings/_doc/sold"
        require_status(send_request("PUT", f"{document_url}?refresh=true", {"price": 1}), 201)

        cluster.cut_links([leader, source_relay], [node for node in log_nodes if IS_CONTROL or node != leader])
        time.sleep(3)
        seq_no = require_status(send_request("DELETE", document_url), 200).body["_seq_no"]
        delete_time = time.monotonic()
        if wait_until(lambda: send_request("GET", document_url).status == 404, VISIBILITY_TIMEOUT):
            print(f"the delete was visible after {time.monotonic() - delete_time:.1f} s")
            return []
        return [
            f"{VISIBILITY_TIMEOUT} s after {gateway} confirmed a delete at _seq_no={seq_no}, it returns "
            f"{send_request('GET', document_url).body}; problems={cluster.get_health(gateway)['problems']}"
        ]


enter_network_namespace()
run_reproduction(reproduce)
