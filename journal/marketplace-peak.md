# The marketplace mix at full size, on separate machines

2027-01-09.

## Question 1: what does one copy of 20 million listings cost, and what limits it?

[On one machine](cluster-cost.md), a search of 4 million listings cost twice what the shard alone does, searches were refused beside idle cores, and increments stalled on the shared disk.
That machine cannot hold the full size: three stores and one index copy need about 78 of its 80 GB before any merge.

The smallest cluster that answers it has one region and one copy: 3 log nodes and 3 index nodes of 8 cores, 3 nodes of 4 cores with a relay and a gateway, and a generator of 8; 68 cores.
One copy is a quarter of the regional peak, so it should hold 11,250 searches/s beside all 30,000 writes/s.

**Answer, for `25b704aa`: it held 7,480.** The machines were virtual, with TLS over tunnels that use their cores, and their hosts withheld up to 3 cores of one. Each row is one run on the same load of 255 s,
in 3 shards of 8.8 GB, with `--increment-rate`, so a fifth of the searches use `views`. No check found a wrong answer.

| offered beside 30,000 writes/s | served | search p50, p99, ms | lag without a WAN: p50, p99.9, maximum | one shard's search threads, µs per search |
| --- | --- | --- | --- | --- |
| 4,000 searches/s, 40 s | All | 27, 60 | 91, 170, 193 | 970 |
| 11,250 searches/s, 28 s | 7,480 | 191, 279 | 262, 404, 430 | 795, on the node that saturated |
| 2,000 searches/s and 100,000 increments/s, 30 s | All | 30, 338 | 187, 1,131, 1,802 | 980 |

- **The refusals beside idle cores did not repeat.** The slowest index node had 0.4 idle cores, and with one copy it limits the others.
- **The shard had 21 segments,** while applying, flushing and merging took only 0.4 to 0.6 cores. More merging is affordable.
- **Reading rows at random took 16% of the search threads,** two thirds of it to filter the candidates of a text query. Opening matchers took 12%, and live frequencies 10%.
- **Increments did not stall with a disk per node.** The leader was near saturation at 6.0 cores, of which its workers took 3.1, and the tail of the lag precedes the acknowledgement.

## Question 2: does a region of 96 index cores hold its peak, through a rebuild and faults?

Four copies, their routing, and the tails of lag and latency with a disk per node do not fit on 32 cores. The cluster has home and one region, 250 ms and 200 Mbit/s apart.
Home has 3 log nodes, 3 nodes with the other roles and one copy, and a generator. The region has 12 index nodes, 3 relays of 4 cores, 5 gateways and 4 generators. All others have 8 cores; 236 in all.
Gateways and generators are oversized, because the tunnels carry about 3 GB/s of hits on their cores.

**Answer, for `e984587d`: no. It saturates at about 30,000 searches/s, and holds 22,000.** These processors lacked AVX-512, unlike those of the first cluster, so the two cannot be compared.
That commit predates compressed sources and earlier merges; a copy had 11 to 28 segment files. Each row is one run beside 30,000 writes/s. No check found a wrong answer; they covered 3% of the searches and 0.2% of the listings.

| run | searches/s | search p50, p99, ms | remote lag p50, p99.9, maximum, ms | failed requests |
| --- | --- | --- | --- | --- |
| 36,000 offered, 40 s | 30,238 | 218, 6,423, mostly in the generator | 410, 684, 725 | 233,454 searches |
| Steady, 60 s | 22,002 | 29, 77 | 221, 358, 416 | None |
| The faults below, 215 s | 21,983 | 22, 66 | 234, 5,931, 6,849 | 493,362 writes |
| A local rebuild from 3 to 6 shards, 300 s | 20,496 of 22,000 | 133, 504 | 356, 700, 832 | 452,236 searches |

- **CPU.** At saturation the index machines were busy for 84.7 cores, or 2.8 ms per search with writes, merges and tunnels. One node's search threads took 620 µs per call, so 1.9 ms per search. One gateway's process took 350 µs.
- **Steady stages** at p50, in ms: acknowledgement 17, tick 24, WAN 128, apply 26, read point 4, probe 17.
- **The rebuild failed** after 3.5 minutes, because home's 24 GB disks could not hold both generations. The old one kept serving. A sampled remote shard was half built after three minutes, on 0.8 cores. The refusals began as its merges grew, by inference.

| fault | maximum lag, ms |
| --- | --- |
| The leader's disk at 10 MiB/s and 200 operations/s | **6,849**, with all the refused writes; 2,023 and none after the [fix](bugs/682-slow-store-reads-keep-leader.md) |
| The leader is killed; paused | 1,819; 1,737 |
| An index node is paused; killed | 461; 453 |
| A relay is killed; paused | 643; 758 |
| 1% WAN loss, at an MTU of 60,000, which understates it | 655 |

Two runs were refused for missing flags, which wasted about ten minutes of the two clusters. Try each exact command on one machine first.

## Question 3: do five regions hold 200,000 searches/s, through a rebuild and the leader's death?

A region of 96 index cores does not hold its share of the marketplace mix, so this run uses the standard mix. What is unknown is whether home feeds four capped links at the full rate,
and whether the promises hold at that size. Each remote region has 12 index nodes, 3 relays of 4 cores, 6 gateways and 4 generators. Home has 3 log nodes, 6 index nodes,
3 nodes with a relay and a gateway, and 2 generators. All others have 8 cores: 114 machines and 864 cores, of which the generators have 144.

**Answer, for `ac2b5c74`: nearly, but the run does not count, and its report is lost.** We released the machines while `bench` still waited for the rebuild, before it had printed its report.
So there are no percentiles of latency or lag, no check of each write's lag, and no final comparison. What follows is from the 18 generators' progress lines and the nodes' logs.

| one run of ten minutes | |
| --- | --- |
| Saved writes/s | 30,030 |
| Answered searches/s, of 200,000 | 197,525 |
| Failed requests | About 12,100. One generator had 11,226, and its host withheld 3.6 of its 8 cores; another had 868. Their statuses are unknown. |
| Violations of the checks that run with the load | 0 |
| The highest `lag_ms` that a response reported | 1,302, when the leader was killed; otherwise under 900 |
| Busy cores before the rebuild, with tunnels | Index 198, gateways and relays 93, log 6: 298 of the 720 that the nodes had |
| A local rebuild with a new analyzer | No cutover after eight minutes. Two sampled shards were built in 353 and 393 s, and a sampled copy was still fetching files. |

Next time, wait for the report itself, and not for a timeout.

## Question 4: do rebuilds now end at the regional peak, and do increments hold over the WAN?

Since question 2, sources are compressed, merges follow the cost of searches, and a rebuild uses several threads and yields to searches. No rebuild has cut over at this size,
increments have not crossed a capped link, and the gain from four times the index nodes is unknown. All three need the layout of question 2, so one cluster answers them.

**Answer, for `6503ccb2`: both rebuilds end, but late, and the increments hold.** These processors had AVX-512. Hosts withheld up to 3.6 cores of an index node, and about 7 of the 96 at saturation.
Each row is one run beside 30,000 writes/s, in this order on one load. No check found a wrong answer, and no write failed.

| run | shards | searches/s | search p50, p99, ms | refused searches | remote lag p50, p99.9, maximum, ms |
| --- | --- | --- | --- | --- | --- |
| 40,000 offered, 30 s | 3 | **37,150** | 200, 418 | 7% | 391, 557, 573 |
| The 50 s before a rebuild | 3 | 21,976 | 22, 55 | Not reported apart | |
| A local rebuild, its first 310 s | 3 to 6 | 21,929 | 34, 235 | 0.3% | 258, 582, 655 |
| 100,538 increments/s, 300 s | 6 | 14,097 of 15,000 | 167, 422 | 6% | 399, 655, 774 |
| 28,000 offered, 600 s | 6 | 27,543 | 90, 387 | 1.6% | 303, 594, 746 |
| A rebuild from home, its first 570 s | 6 to 3 | 21,944 | 37, 281; before it 29, 97 | 0.2% | 255, 664, 803 |
| 42,000 offered, 30 s | 3 | 32,078 | 204, 440 | 24% | 406, 606, 639 |
| One copy, on 3 of the 12 nodes; 11,500 offered, 30 s | 3 | 8,999 | 188, 248 | 22% | 391, 590, 602 |

- **At saturation** the index machines were busy for about 82 cores, or 2.2 ms per search with writes, merges and tunnels. The processors differ from those of question 2, so the rise from 30,238 is no measured gain of the code.
- **The local rebuild** took 183 s at home and 427 s in the region; the one from home took 208 and 897 s. The load ended before both cutovers, so neither ran at the peak to its end. Nearly full disks paused some builders of the first.
  The second sent 5.8 GB while the load ran, at about half of the spare link. Refusals fell from 7% to 0.3%, but with more capacity, so [the scheduler's change](rebuild-under-load.md) has no gain of its own here.
- **A rebuilt shard can cut over unmerged,** and then stay so under load: [822](bugs/822-rebuilt-shard-stays-unmerged.md). That spoils the run with increments. The probes' searches waited 146 ms of its median lag.
  Increments were acknowledged in 47 ms at p50 and 188 at p99.9, with 4.4 to 5.2 busy cores on the leader, and 50 WAN bytes per operation of either kind. We should have run them before the rebuild.
- **We offered 28,000 for the ten minutes** because three shards had served 37,150. Six shards on the same nodes cost more, so that run was near saturation.
- **Four times the nodes served 3.6 times the searches,** in the last two rows. The three nodes of the last row were among those from which the least CPU time was withheld.

### Faults at that size

The same cluster then took 18 faults in four minutes, at 30,000 writes/s and 12,000 searches/s, beside the audit. Six hit log nodes, six home's other nodes, and six the region: kills, pauses, an empty and an old disk.
`bench` found no violation in 8.8 million writes, and the longest time without a saved write was 1.2 s. The audit recorded 56,431 writes and 42,382 reads through 50 generations, with no lost write and no wrong answer.

**The audit still failed,** with 4,442 writes over 3 s and five periods of up to 19 s without reads. Home had only one copy of each shard, which we overlooked, and each of those periods began with a fault on one of its index nodes.
The violations that it printed are all at home. The region's lag in `bench` reached 17.6 s, beside acknowledgements of up to 17.3 s from a gateway that was paused for 17 s. So this run does not show the 3 s under faults.
