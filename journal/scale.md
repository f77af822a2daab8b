# What grows with the node count

2027-01-06. **Decision:** statuses, polls and exchanges are spaced by the node count, each index node has an assigned relay, and shards
that replay share their reads. [idle-shards.md](idle-shards.md) has later changes to the spacing.

## Method
The whole-cluster simulation ran one region with 16 shards, two replicas per index node, three relays and 20 gateways, at the
default timers. Every message was encoded and counted for 5 s. Counts and bytes are deterministic. CPU is the time of the
relay's events and of encoding, without decoding, system calls or TLS, on a busy machine. The write rate was a few dozen a
second, so the data stream below is arithmetic. The later sections have real processes.

## Per voting relay
| | 40 index nodes, before | after | 200 index nodes, before | after |
| --- | --- | --- | --- | --- |
| Size of a status | 28 KB | 3.7 KB | 135 KB | 17.5 KB |
| Statuses sent | 200/s, 5.6 MB/s | 133/s, 0.5 MB/s | 733/s, 99 MB/s | 133/s, 2.3 MB/s |
| Reports to home, over the WAN | 139 KB/s | 18 KB/s | 678 KB/s | 87 KB/s |
| Replica reports received | 880/s of 814 B | 860/s of 235 B | 4,080/s of 790 B | 3,840/s of 227 B |
| Source polls answered | 420/s | 420/s | 2,020/s | 2,020/s |
| Exchanges, at 45,000 reads/s | 40,300/s | 10,100/s | not run | not run |

A relay's read point and its subscriptions share one thread. Its CPU at 200 index nodes, in ms per second, alternating:

| version | three runs |
| --- | --- |
| Before | 564, 601, 633 (and 1,224 in a first run) |
| All changes | 121, 114, 92 (and 212) |
| Without the slower polls | 232, 274, 222 |
| Without the spacing of proposals | 326, 349, 334 |

## What was changed, worst first
1. **Statuses grew with the square of the node count.** Every node polled all replicas ten times a second. A status now has no
   field names and three ticks per replica, which makes it 7.7 times smaller. The index nodes together poll at most 200 times
   a second, so one of 200 sees its peers a second late. It needs them only to plan a restore or to give up a moved replica.
   2,000 fault seeds passed with every fifth poll only. Gateways route by the status and still poll every 100 ms.
2. **So did the choice of a candidate,** which read all reports after each report. Proposals are now 20 us per index node
   apart, which can add 4 ms of lag at 200 nodes.
3. **Exchanges grew with the search rate,** and each reaches all three relays. With a round trip of 0.5 ms, reads hardly ever
   shared one. A gateway now starts its exchanges 100 us per gateway of the region apart. With 20 gateways the mean wait of a
   read for its point rose from 0.73 to 1.39 ms. With five or fewer, the gap is within the round trip.
4. **Each node fetched a new catalog from all three relays.** It now asks one, and the others after a failure or 50 ms. The
   catalog had 26 KB for 226 nodes, so about 120 KB for 1,000.
5. **Each voting relay exchanged heartbeats with every index node,** 33 a second each: 6,700 at 200 nodes. Their reports show the
   same, 0.55 s later. The simulation has no heartbeats, so this figure is arithmetic.
6. **The list of voting relays was computed from all nodes of the cluster** for each exchange. It is now kept per topology.

A status that changes only when a replica's state does would allow "not modified" replies, and remove the first item
altogether. It was not built, because home's flow control and rebuild monitor read positions from the same record.

## What remains, by arithmetic
| what | growth | at 200 index nodes and 20 gateways per region, 1,000 nodes in all |
| --- | --- | --- |
| Shard streams, uncompressed | writes x copies | 30,000 writes/s of 900 B are 27 MB/s per copy: 45 MB/s per relay with 5 copies, 225 MB/s with 25. Leaf relays divide this, and nothing else in this table. |
| Frames and credits | subscriptions | Up to 100 frames and 40 credits a second each: 19,000 messages/s per relay, without leaf relays. |
| Source polls | index nodes x relays | 2,000/s at every relay, leaf relays included. |
| Replica reports | replicas | 4,000/s at each voter. |
| Heartbeats of gateways | gateways x index nodes | 6,700/s per gateway, and 670/s per index node. |
| Connections | gateways x index nodes | 400 per gateway, on two lanes. |
| Reports at the leader | replicas of all regions | 75 a second, 1.3 MB/s. Home sends no more. |
| A catalog record | nodes x subscriptions | It is in every shard's stream: 400 x 120 KB = 48 MB per region and change. |

## Shard streams at a relay

In the [fault campaign](fault-campaign.md), one relay ended up with all 79 subscriptions, and the shards that were behind each decoded the whole
stream. With 15 copies of each shard, a relay also sends 115 MB/s from the thread that answers the searches' exchanges.

| change | reason |
| --- | --- |
| A frame is encoded once per hash range | Partial frames now leave on one timer, so the copies of a shard get the same intervals. |
| Shards that are behind share reads, and a cache of up to 128 MB of decoded batches | The leading shard pays for the decoding, so those near it catch up with it and stay with it. |
| The read point has its own event loop | It was already coupled to the log by three calls only. |
| An index node has one assigned relay, and returns to it 5 to 10 s after a restart | The random choice was never revised, so every failure left the load more uneven. |
| Three or more leaf relays take all shard streams | Fewer would have less capacity than the voters that they replace. |

[`RelayFanOut.java`](RelayFanOut.java) feeds three real relay processes 30,000 writes/s over TLS, and subscribes whole copies of 6 shards to one of them, which
has 3 cores. Five copies on one relay stand for 15 in a region. Then three more copies start 15 s behind, at the same position. CPU
leaves out the compiler. The machine was shared, at a load of 30 to 50; the runs alternated.

| | before, three runs | after |
| --- | --- | --- |
| Cores, 1 copy | 0.47, 0.43, 0.44 | 0.46, 0.49, 0.60 |
| Cores, 5 copies | 0.85, 0.60, 0.55 | 0.67, 0.63, 0.62 |
| p99 of a request to the read point, 1 copy | 6.5, 5.1, 6.0 ms | 6.5, 5.8, 10.2 ms |
| The same, 5 copies | 19, 11, 93 ms | 8.2, 6.2, 7.0 ms |
| Time for 18 shards to catch up | 24.5, 12.3, over 40 s | 2.9, 6.7, 7.5 s |
| The relay's CPU time meanwhile | 60, 29, over 32 s | 6, 16, 18 s |

A first pair under the profiler went the other way in steady state: 0.51 cores and 6.9 ms before, 0.80 and 12.5 ms after. It caught up in 12.9 and 6.2 s.

- **Sharing the frames gained nothing that these runs can show.** A copy costs about 0.04 cores either way, and a relay about 0.4 before its first. We
  had guessed that encoding was the cost of a copy; the thread times point to the transport, with its TLS and copying.
- **The gain is in replay,** and this is its best case. Shards more than about 4 s apart share nothing.
- The changes were measured together. Only the separate loop acts on the request's latency directly, and only the shared reads on the replay.
- **Compression was not built.** On 100 KB of listings, zstd level 1 gives 2.2:1 at 150 to 240 MB/s, and level -1 gives 1.5:1 at 260 to 360 MB/s. Level 1
  would cost each relay 0.1 to 0.15 cores and each copy 0.03 or more for decompression, to save half of 0.04 per copy. It would pay only where the network is the limit.

## 1,003 nodes in the simulation

Five regions, each with three voting relays, at the default timers and a few dozen writes a second. The index started with two copies,
and the replica count was then raised. Every checker passed.

| | 203 nodes | 1,003 nodes |
| --- | --- | --- |
| Per region: index nodes, gateways, leaf relays | 33, 4, 0 | 174, 20, 3 |
| Shards x copies | 6 x 15 | 16 x 22 |
| Growth from two copies, with nearly empty shards | 3.9 s | 3.9 s |
| Replica reports, per voter | 730/s | 3,240/s |
| Source polls, per relay | 380/s | 1,780/s |
| Size of a status | 4.4 KB | 16 KB |
| Reports at the leader | 0.33 MB/s | 1.2 MB/s |
| Catalog | 23 KB | 109 KB |

Nothing grew faster than the node count. The simulation has no CPU cost, so it says nothing about lag under load.

## Real nodes on five cores

The nodes of a region shared one JVM, and used real sockets without TLS. One run each.

| | 43 nodes, one region | 203 nodes, five regions, `timer_scale: 5` |
| --- | --- | --- |
| Start to green | 12 s | 20 s (52 s with the optimizing compiler) |
| Idle CPU | 1.7 cores: 0.04 per node | 1.8 cores |
| Threads and descriptors per node | 49 and 57 | 50 and 65 |
| Under `bench` at 50 writes/s | Lag p50 122 ms, maximum 533 ms; no violation | **Saturated:** lag up to 55 s, and most probes failed; no wrong answer |

So 200 nodes form a cluster, but their lag needs separate machines. The control connections' thread is the largest idle cost.

Growing one region from 3 to 15 processes and from 2 to 10 copies took 86 s, with 200,000 listings and 1,000 writes/s. Of the 48 copies, 21 came from
new nodes, and `verify` was clean. The cores were saturated, lag reached 14 s and some searches got 503, so **lag during
growth has not been measured.** Two runs at 300 writes/s, to 9 processes, saturated them too.

## Heartbeats and polls of gateways

2027-01-09. A gateway pinged every index node every 30 ms, only to learn early of a pause. It now pings every 300 ms, and at the old rate for 3 s after a call to that node has taken 50 ms.
The router already avoids a node with stalled calls, and hedges them, so only the final failure of such a call comes later, by about 80 ms. A gateway polls the status every 100 ms per 20 index nodes, and at least every 400 ms.
By arithmetic, 20 gateways and 180 index nodes then exchange 12,000 pings a second instead of 120,000. The simulation has no heartbeats, so only `NettyTransportTest` covers the two rates.

Idle CPU by role, in cores, with [idle-cpu.py](idle-cpu.py) on 11 processes of one region, one run of 15 s with only the C1 compiler, before this change:
gateway 0.08, index node 0.08, relay 0.20 to 0.22, follower 0.27, leader 0.41. Half of an index node's is the control lane, on which it sends seven requests every 100 ms.
Those set the failover times, and were left. The target of 0.05 is missed.

## 200 machines

2027-01-09. **Question:** does the lag's p99.9 with 200 nodes stay within 1.25 times that of a small region, and what does an idle node cost? 203 processes saturated one machine, so only separate machines can answer it.
The smallest cluster has one region: 3 log nodes, 3 relays and a generator of 8 cores, 2 gateways of 4, and 192 index nodes of 1 core. The baseline uses 16 of those, with one copy of the same 16 shards.

**Answer, for `3c121561`: the tail holds, the median and the idle cost do not.** Each column is one run of 60 s with a million listings, 15,000 writes/s and 100 searches/s, without a WAN. No request failed, and no check found a violation.

| | 24 nodes, 1 copy | 200 nodes, 12 copies |
| --- | --- | --- |
| Lag p50, p99.9, ms | 106, 541 | 143, 354 |
| The apply stage, p50, ms | 21 | 53 |
| Idle cores of an index node | 0.06 and 0.13, on two nodes | 0.08 to 0.31, about 0.15 |
| Idle cores of a relay; a gateway; a log node | 0.45; 0.11; 0.26 to 0.67 | 1.9; 0.26 to 0.59; 0.30 to 0.59 |

- The baseline's tail is high because a shard's only copy, on one core, delays the read point whenever it flushes. With 12 copies the read point need not wait for a slow one, by inference. The ratio of 0.65 therefore flatters.
- Idle CPU is that of the whole machine, with its tunnel. A relay's grows by about 0.008 cores per index node, for reports, polls and frames.
- The small cluster stood idle for 19 minutes between its run and the next command, which wasted 24 core-hours.
