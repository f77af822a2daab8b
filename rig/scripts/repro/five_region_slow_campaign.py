"""Runs five_region_campaign.py with slow nodes and packet loss. It has the same options, load and limits. Needs root.

Every link between home and a region loses packets throughout. Each region gets one fault after another: a node runs
for a third of the time, its disk is limited, or it is killed. With --control, there are no faults and no losses.
"""

import time
from unittest import mock

import five_region_campaign
from five_region_faults import Fault, FaultInjector
from harness import IS_CONTROL, Cluster, run_reproduction
from library_support import Volume
from partition_support import enter_network_namespace

CPU_RATIO = 0.33
DISK_RATE = "10mb"
LOSS_RATIOS = {"us-west": 0.001, "eu": 0.01, "ap": 0.001, "au": 0.01}


class SlowFaultInjector(FaultInjector):
    def __init__(self, cluster: Cluster, volumes: dict[str, Volume]) -> None:
        super().__init__(cluster, volumes)
        self.actions = {
            "slow_cpu": lambda fault: self.slow_node(fault, "--cpu", CPU_RATIO),
            "slow_disk": lambda fault: self.slow_node(fault, "--disk", DISK_RATE),
            "kill": self.kill_node,
        }
        home, *regions = cluster.read_endpoints()["regions"]
        for region in [] if IS_CONTROL else regions:
            cluster.run_local("lose", home, region, "--ratio", LOSS_RATIOS[region])

    def slow_node(self, fault: Fault, option: str, limit: object) -> None:
        self.cluster.run_local("slow", fault.node, option, limit)
        time.sleep(fault.duration)
        self.cluster.run_local("resume", fault.node)


if __name__ == "__main__":
    enter_network_namespace()
    with mock.patch.object(five_region_campaign, "FaultInjector", SlowFaultInjector):
        run_reproduction(five_region_campaign.run_campaign)
