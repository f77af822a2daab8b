# A cluster on one machine

`bin/tidemark local` runs every node as its own process on loopback ports, and connects the regions through a WAN emulator. It runs on Linux and needs no root privileges.

```sh
bin/tidemark local up --dir /tmp/shop --regions 3
bin/tidemark local cut eu --dir /tmp/shop
bin/tidemark local heal --dir /tmp/shop
bin/tidemark local down --dir /tmp/shop
```

## Starting

`local up` returns once every gateway reports `green`. If a node fails to start, it prints the end of that node's log and stops the other processes. In the directory of a stopped cluster, it starts that cluster again with its data and ports; the regions and nodes must be the same, while links and settings may differ.

| option | default | meaning |
| --- | --- | --- |
| `--regions N` | 5 | The first N of `us-east` (home), `us-west`, `eu`, `ap`, `au`, `sa`, `af`, `me` |
| `--replicas N` | 1 | The default `number_of_replicas` |
| `--rtt MIN..MAX` | `80ms..250ms` | Regions lie on a line in the order above. Neighbours are MIN apart and the two ends MAX. One value sets every link. |
| `--bandwidth RATE` | `200mbit` | The cap of each link in each direction; `0` for none |
| `--reorder R`, `--duplicate R`, `--drop R` | 0 | The ratio of channel messages that each hop delays by up to 30 ms, sends twice, or drops |
| `--set KEY=VALUE` | | Any [cluster setting](../../docs/configuration.md); repeatable |
| `--log-nodes N` | 3 | 3 or 5 |
| `--zones N` | none | Assigns each region's nodes round-robin to the [zones](../../docs/membership.md#zones) `a`, `b` and so on. `endpoints.json` then has each node's `zone`. |
| `--log-regions N` | 1 | With 3, five log nodes are [placed 2+2+1](../../docs/recovery.md#choose-a-log-layout) in the first three regions, and Raft crosses the emulated links. |
| `--index-nodes N` | 3, or replicas + 1 if that is more | Index nodes in each region |
| `--separate-roles` | off | One process for each role |
| `--secure` | off | [TLS and API keys](../../docs/security.md), created in DIR. It prints the variables that clients need. The directory stays secure at later starts. |
| `--first-port PORT` | a free block | The first of up to 512 ports |
| `--heap SIZE` | `1g` | Each node's maximum heap. `TIDEMARK_JAVA_OPTS` adds other JVM options. |

Nodes are named `REGION-N`. By default a region has three processes. All three are relays and index nodes, the second and third are also gateways, and at home all three are also log nodes.

On four cores or fewer, nodes run with the serial collector, without the optimizing compiler, and with `timer_scale: 5`, which makes failover about five times slower. Use a larger machine to measure performance.

On fewer than 12 cores, `bin/tidemark demo` uses those options too, ticks every 250 ms, and runs the twelve nodes of the four nearer regions in one JVM, whose log is `logs/shared+nodes.log`. Only the nodes of `au` can then be killed or paused.

## Faults

Every command takes `--dir DIR`.

| command | effect |
| --- | --- |
| `local cut REGION [OTHER] [--one-way]` | Cuts every link of REGION, or its link to OTHER. With `--one-way`, only what REGION sends is lost. |
| `local heal` | Ends every cut |
| `local limit REGION [OTHER] --bandwidth RATE` | Changes the cap of the same links, without telling the nodes |
| `local lose REGION [OTHER] [--ratio RATIO] [--queue TIME]` | Makes the same links lose a share of their packets, or those that would queue for longer than `TIME`. Without options, ends the losses. |
| `local kill NODE` | SIGKILL; returns once the process has ended |
| `local pause NODE`, `local resume NODE` | SIGSTOP and SIGCONT. `resume` also ends `slow`, as a restart does. |
| `local slow NODE --cpu RATIO` | Lets the node run for that share of every 30 ms, such as `0.33`. |
| `local slow NODE --disk RATE` | Limits its disk to that many bytes per second, such as `10mb`. A sync waits for its file's unsynced bytes, and at least 64 kB, in one queue per node. Reads are not slowed. `local up` must have found `cc`, on Linux. |
| `local start NODE [--wipe]` | Starts a node that is not running, on its old ports; returns once it listens. `--wipe` deletes its data first. |
| `local stop NODE` | SIGTERM; returns once the process has ended |
| `local add NODE --region R [--zone Z] --roles relay,index`, `local add-region R [--rtt 150ms]` | Adds one node, or the three of a new region, to `DIR/cluster.yaml` and starts them. They join with [`cluster add` or `cluster add-region`](../../docs/membership.md). |
| `local remove NODE...` | Stops nodes that `cluster remove` or `cluster remove-region` has removed, and deletes their data |
| `local down` | Stops every process; the data and logs remain |

A process is signalled only if its command line still names this cluster and node, so a reused process id is safe.

## The directory

| path | contents |
| --- | --- |
| `endpoints.json` | Gateway URLs, round trips to home, and each node's roles, latest process id and data directory |
| `cluster.yaml` | The nodes' [configuration](../../docs/configuration.md) |
| `logs/NODE.log`, `logs/wan.log` | Output, appended across restarts |
| `data/NODE/` | Data directories |
| `local.json`, `local.lock` | The commands' own state |

```json
{"home": "us-east",
 "regions": {"us-east": {"gateways": ["http://127.0.0.1:20488", "http://127.0.0.1:20495"], "rtt_ms": 0}},
 "nodes": {"us-east-1": {"region": "us-east", "roles": ["log", "relay", "index"], "pid": 4242, "data_dir": "/tmp/shop/data/us-east-1"}}}
```

Each cluster takes a free block of 512 ports between 10240 and 32767, so several can start and run at once.

## What the emulator models

The emulator is a TCP proxy. Each direction of a link is one queue that all its connections share, then the rate cap, then half the round trip.

- The queue holds 200 ms of traffic at the cap. Beyond that, senders are blocked, as packet loss would slow them on a real link.
- A new connection takes one extra round trip, like a TCP handshake.
- A cut is silent: no bytes, resets or closes cross it. Connections that outlive the cut resume where they stopped.
- After `local lose`, a lost packet of 1,448 bytes holds back its connection for one round trip.
- TCP's congestion window is not modelled, so one connection can fill a link, and a loss does not slow the sender.

## From Java

`dev.tidemark.rig.local.LocalCluster` has the same operations. A cluster started this way stops when its JVM ends, even by SIGKILL.

```java
try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterSpec.builder().regionCount(2).build())) {
    URI gateway = cluster.getEndpoints().getRegion("us-west").gateways().getFirst();
    cluster.killNode("us-east-1");
}
```

Tests on real processes are the `*IT` classes in `cli/src/test`, which build on `TestCluster` and `CheckedLoad`. Their logs are in `cli/target/clusters/`.
