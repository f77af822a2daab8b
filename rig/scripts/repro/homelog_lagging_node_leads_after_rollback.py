"""OP-04, BR-04: a log node that has never restarted leads after a rollback of the others, and does not suspect it.

That node is paused while the other two save more writes. They then reboot on disks from before the pause, so it has the
longest log. Expected: a cut-off region answers 412 to the `min_watermark` of the next write. With --forced, one of the two
stays dead, and the other starts with --force-recovery. With --relays, the region has one lagging, one emptied and one dead
relay instead of a cut, and a deleted document must not reappear. With --control, the lagging node restarts too.
With --two-regions, see rollback_support.py.
"""

import shutil
import signal
import sys
import time
from contextlib import ExitStack

from harness import IS_CONTROL, Cluster, run_reproduction, send_request, wait_until
from history_support import get_ack_marker_directory, send_signal
from homelog_support import get_data_directory, require_condition, start_and_await_recovery
from operator_support import (
    LOG_NODES,
    create_index,
    kill_nodes,
    log_step,
    refresh_region,
    start_nodes,
    wait_for_green,
    wait_for_leader,
    write_bulk,
)
from rollback_support import REGION_COUNT, THIRD_REGION_NODES, start_forced_node, start_rebooted_nodes

LAGGING_NODE, *ROLLED_BACK_NODES = LOG_NODES
IS_FORCED, LOSES_RELAYS = "--forced" in sys.argv, "--relays" in sys.argv


def elect_other_leader(cluster: Cluster) -> None:
    """The pause of a leader causes an election, whose read point would reach the paused relay's socket buffer and begin a write hold."""
    if wait_for_leader(cluster.get_url()) != LAGGING_NODE:
        return
    send_signal(cluster, LAGGING_NODE, signal.SIGSTOP)
    try:
        is_elected = wait_until(lambda: cluster.get_leader(1) in ROLLED_BACK_NODES, 60)
    finally:
        send_signal(cluster, LAGGING_NODE, signal.SIGCONT)
    require_condition(is_elected, f"no other node leads 60 s after the pause of {LAGGING_NODE}")
    wait_for_green(cluster.get_url())


def reproduce() -> list[str]:
    with Cluster("--regions", REGION_COUNT, "--replicas", 2) as cluster, ExitStack() as stack:
        url, region_url = cluster.get_url(), cluster.get_url("us-west", 1)
        create_index(url, "listings")
        write_bulk(url, "listings", {"sold": {"price": 1}})
        refresh_region(region_url)
        wait_for_green(region_url)
        kill_nodes(cluster, THIRD_REGION_NODES + (["us-west-2"] if LOSES_RELAYS else []))
        for node in ROLLED_BACK_NODES:
            kill_nodes(cluster, [node])
            shutil.copytree(get_data_directory(cluster, node), cluster.directory / "snapshot" / node)
            start_and_await_recovery(cluster, node)
        wait_for_green(url)
        elect_other_leader(cluster)
        write_bulk(url, "listings", {"shared": {"price": 1}})
        refresh_region(region_url)
        require_condition(wait_for_leader(url) != LAGGING_NODE, f"{LAGGING_NODE} leads again before its pause")
        send_signal(cluster, LAGGING_NODE, signal.SIGSTOP)
        try:
            # Until its connections are replaced, the node would receive later entries from its socket buffers.
            time.sleep(12)
            for number in range(100):
                write_bulk(url, "listings", {f"lost-{number}": {"price": number}})
            write_bulk(url, "listings", {"sold": None})
            refresh_region(region_url)
            if LOSES_RELAYS:
                kill_nodes(cluster, ["us-west-1", "us-west-3"])
            else:
                cluster.run_local("cut", "us-west")
            kill_nodes(cluster, ROLLED_BACK_NODES)
        finally:
            send_signal(cluster, LAGGING_NODE, signal.SIGCONT)
        for node in ROLLED_BACK_NODES:
            shutil.rmtree(get_ack_marker_directory(cluster.directory, node))
            shutil.rmtree(get_data_directory(cluster, node))
            shutil.move(cluster.directory / "snapshot" / node, get_data_directory(cluster, node))
        start_nodes(cluster, THIRD_REGION_NODES)
        if IS_CONTROL:
            kill_nodes(cluster, [LAGGING_NODE])
            start_nodes(cluster, [LAGGING_NODE])
        if IS_FORCED:
            start_forced_node(cluster, stack, ROLLED_BACK_NODES[0])
        else:
            start_rebooted_nodes(cluster, stack, ROLLED_BACK_NODES)
        leader = wait_for_leader(url, 90)
        require_condition(leader == LAGGING_NODE, f"the leader is {leader}, expected {LAGGING_NODE}")
        if LOSES_RELAYS:
            start_nodes(cluster, ["us-west-3"], "--wipe")
            start_nodes(cluster, ["us-west-2"])
            if wait_until(lambda: send_request("GET", f"{region_url}/listings/_doc/sold").status == 200, 45):
                return ["the deleted document is found again, without a re-seed"]
            return []
        seq_no = write_bulk(url, "listings", {"new": {"price": 1}})[0]["_seq_no"]
        log_step(f"the first write has _seq_no {seq_no}")
        status = send_request("GET", f"{region_url}/listings/_doc/new?min_watermark={seq_no}").status
        return (
            [] if status == 412 else [f"a get with the min_watermark {seq_no} of its write got {status}, expected 412"]
        )


run_reproduction(reproduce)
