"""Runs history_recorder's clients on a PartitionedCluster under random partitions. Arguments: OUTPUT LAYOUT SEED DURATION FAULTS [KEY=VALUE...]"""
import argparse, random, sys, time, signal, itertools
from pathlib import Path
from typing import Any
from partition_support import (
    ALL_ROLES,
    PartitionedCluster,
    RAFT_PORT,
    REGION_ROLES,
    TRANSPORT_PORT,
    create_nodes,
    enter_network_namespace,
    get_region,
)
from harness import wait_until
import history_recorder as recorder

enter_network_namespace()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
LAYOUTS = {
    "two": {**create_nodes("east", ALL_ROLES), **create_nodes("west", REGION_ROLES)},
    "three": {
        **create_nodes("east", ALL_ROLES),
        **create_nodes("west", REGION_ROLES),
        **create_nodes("eu", REGION_ROLES),
    },
    "separate": {
        **create_nodes("east", "log", 3, "l"),
        **create_nodes("east", "relay", 3, "r"),
        **create_nodes("east", "index", 3, "i"),
        **create_nodes("east", "gateway", 2, "g"),
    },
    "five": {**create_nodes("east", "log", 5, "l"), **create_nodes("east", REGION_ROLES)},
}
output, layout, seed, duration, faults = sys.argv[1:6]


class RecordedCluster(PartitionedCluster):
    def __init__(self, *_: Any) -> None:
        super().__init__(LAYOUTS[layout], {"stale_after": "10s", **dict(a.split("=") for a in sys.argv[6:])})

    def read_endpoints(self) -> dict:
        return {
            "home": "east",
            "regions": {
                r: {"gateways": [self.get_url(n) for n in self.list_nodes("gateway", r)]}
                for r in dict.fromkeys(map(get_region, self.roles_by_node))
            },
            "nodes": {n: {"region": get_region(n), "roles": r} for n, r in self.roles_by_node.items()},
        }


def run_link_faults(self: recorder.FaultDriver) -> None:
    c, draw = self.cluster, random.Random(seed)
    nodes, logs = c.list_nodes(), c.list_nodes("log")
    while not self.stop.wait(draw.uniform(0.3, 1.5)):
        start, steps, leader = time.monotonic(), [], c.find_leader() or logs[0]
        for _ in range(draw.choice([1, 2, 4, 6])):
            if draw.random() < 0.6:
                c.heal_links()
            kind = draw.choice(["leader", "leader", "logs", "pairs", "pairs", "node", "split", "bridge"])
            node = draw.choice(nodes)
            local = c.list_nodes(region=get_region(node))
            if kind == "leader":
                cuts = [([leader], logs)]
                leader = draw.choice(logs)
            elif kind == "logs":
                cuts = [([a], [b]) for a, b in itertools.combinations(logs, 2) if draw.random() < 0.45]
            elif kind == "pairs":
                cuts = [([a], [b]) for a, b in itertools.combinations(nodes, 2) if draw.random() < 0.25]
            elif kind == "node":
                cuts = [([node], local)]
            elif kind == "bridge":
                cuts = [([node], draw.sample(nodes, len(nodes) - 2))]
            else:
                side = draw.sample(nodes, len(nodes) // 2)
                cuts = [(side, [n for n in nodes if n not in side])]
            mode = draw.choice(["both", "both", "one_way", "dial", "raft", "transport"])
            for a, b in cuts:
                a, b = draw.sample([a, b], 2)
                if mode == "dial":
                    c.block_connections(a, b)
                else:
                    c.cut_links(
                        a, b, one_way=mode == "one_way", port={"raft": RAFT_PORT, "transport": TRANSPORT_PORT}.get(mode)
                    )
            steps.append((time.strftime("%T"), kind, mode, cuts))
            if "restart" in faults and draw.random() < 0.2:
                time.sleep(draw.uniform(0, 1))
                c.kill_node(node)
                c.start_node(node)
                steps.append(("restart", node))
            self.stop.wait(draw.choice([0.5, 0.8, 1.2, 2, 4, 7]))
        c.heal_links()
        healed = time.monotonic()
        recovered = wait_until(lambda: all(self.is_green(r) for r in self.endpoints["regions"]), 70)
        dead = [n for n, p in c.processes.items() if p.poll() is not None]
        print(
            time.strftime("%T"),
            f"recovered={recovered} in {time.monotonic()-healed:.1f} after {healed-start:.1f} dead={dead}",
            str(steps).replace("east-", "").replace("'", ""),
        )
        self.log.append_event(
            type="fault",
            name="kill_region",
            region="east",
            node=None,
            start=start,
            healed=healed,
            end=time.monotonic(),
            recovered=recovered,
        )
        if not recovered:
            print(
                [recorder.send_request("GET", c.get_url(g) + "/_cluster/health").body for g in c.list_nodes("gateway")]
            )
            return


recorder.Cluster, recorder.FaultDriver.run_link_faults = RecordedCluster, run_link_faults
recorder.record_history(
    argparse.Namespace(
        output_directory=Path(output),
        duration=float(duration),
        warm_up=5,
        seed=int(seed),
        regions=0,
        stale_after=10,
        bulk_rate=200,
        read_rate=12,
        fault_gap=5,
        previews=True,
        mostly_idle=False,
        faults=faults,
    ),
    [],
)
