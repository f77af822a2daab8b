# Performance of 0.3.0 and earlier releases

This was the manual's page until 2027-01-09. [The current one](../docs/performance.md) has the figures of 0.4.0.

Figures come from [`tidemark bench`](../docs/benchmark.md), with 20 million listings in 6 shards and 30,000 writes/s unless stated otherwise.
Lag runs from a write's scheduled send time to the first search that covers it. Each figure from [separate machines](internals/separate-machines.md)
is one run, on shared virtual machines whose speed differs by a factor of 2 or more. [CPU per search and per write](#cpu-beside-opensearch)
is compared with OpenSearch on one machine. Neither 200,000 searches/s over five regions nor 200 nodes have been measured.
Only [the first section](#beside-version-030) and the figure for packet loss measure version 0.4.0. **All other figures are those of 0.3.0 or earlier.**

## Beside version 0.3.0

A write takes about half of the WAN bytes and of a copy's CPU. The leader's CPU and a search's CPU are unchanged within the noise.

These are three alternating runs of [`cluster-cost.py --warm-up 50 --views-rounds 2`](cluster-cost.md), on one virtual machine with 32 AMD EPYC cores whose host withheld CPU time.
Home and a region 250 ms away each have one index node, with 4 million listings in 2 shards. The load is 20,000 writes/s and 5,000 marketplace searches/s, without TLS.

| | 0.3.0 | 0.4.0 (`36b010f2`) | goal |
| --- | --- | --- | --- |
| WAN bytes per write | 342, 341, 342 | 158, 158, 158 | 170 |
| A write in a copy without searches, CPU µs | 96, 116, 113 | 62, 59, 62 | 50 |
| ... in the searched copy | 119, 138, 161 | 72, 73, 58 | 50 |
| ... on the leader | 78, 104, 102 | 101, 103, 98 | 60 |
| ... on home's gateways | 37, 49, 47 | 52, 48, 49 | |
| A search on the index node, CPU µs | 732, 1,084, 981 | 935, 1,026, 1,160 | 900 at 20 million listings |
| ... if none repeats | 867, 1,112, 974 | 1,073, 1,109, 1,152 | 1,100 at 20 million |
| A search on gateways and relays, CPU µs | 226, 401, 391 | 335, 284, 357 | 200 |
| Refused searches | 0, 25%, 18% | 1.2%, 0, 4.5% | 0 |
| Remote lag p50, ms | 193, 266, 233 | 217, 201, 209 | 185 |
| Remote lag p99.9, ms | 481, 758, 782 | 635, 332, 643 | 300 |

Sooner after a load of 2 million listings, at 30,000 writes/s, a write took 88 to 100 µs in a copy without searches, and 121 to 129 in the searched one.

**The goal of 100,000 increments/s beside 30,000 writes/s is missed** on that index of 2 shards. Two runs saved 29,000 and 45,000 increments/s, and only 16,000 and 27,000
other writes/s. The rest got 429, and lag, which includes the wait for the acknowledgement, reached 21 s. A third run was stopped in its warm-up, in which it reported 0 writes/s.
Lower rates have not been measured.

## CPU beside OpenSearch

On the [marketplace mix](../docs/benchmark.md#the-marketplace-mix), under writes, a search takes about **a quarter of the CPU** of tuned
OpenSearch 3.5. A ratio is OpenSearch's CPU time divided by Tidemark's. This section's figures are from 2 million listings, on an otherwise idle
virtual machine with 32 AMD EPYC cores.

### The marketplace mix

CPU µs per search, with gateways and relays: the median of three runs with different seeds, and the range of their ratios.
One run missed the goal of 4x for the whole mix. Every class reached its goal of 3x in every run.

| class | Tidemark | OpenSearch | ratio | Tidemark, never repeated | OpenSearch, never repeated | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| **The whole mix** | 1,150 | 4,847 | **4.3x** (3.2 to 4.4) | 1,142 | 5,677 | **4.8x** (4.4 to 5.5) |
| `text_and` | 559 | 3,430 | **5.7x** (5.3 to 8.2) | 568 | 3,534 | **6.2x** (5.7 to 11.0) |
| `text_or` | 953 | 4,854 | **7.3x** (3.2 to 7.3) | 1,128 | 6,328 | **5.7x** (5.3 to 6.4) |
| `function_score` | 908 | 5,624 | **6.3x** (4.7 to 15.0) | 851 | 6,973 | **6.8x** (4.6 to 8.2) |
| `text_sorted` | 874 | 4,147 | **5.0x** (4.5 to 5.1) | 851 | 5,077 | **6.1x** (6.0 to 6.4) |
| `geo` | 333 | 4,227 | **12.7x** (5.9 to 23.9) | 416 | 4,800 | **10.9x** (4.8 to 13.8) |
| `browse` | 1,212 | 6,284 | **5.1x** (3.9 to 5.5) | 1,302 | 7,061 | **5.4x** (3.3 to 6.1) |
| `facets` | 1,851 | 8,195 | **4.4x** (4.1 to 7.1) | 1,305 | 10,506 | **7.1x** (4.4 to 11.3) |

```sh
bin/tidemark compare --opensearch-home /tmp/opensearch --workload marketplace --secure --seed 941 \
  --listings 2000000 --search-rate 1600 --warm-up 40s --rounds 3 --class-rounds 1 --write-duration 5s \
  --opensearch-set thread_pool.search.queue_size=10000 --opensearch-set indices.breaker.total.use_real_memory=false
```

- In each run of [`compare`](../docs/benchmark.md#beside-opensearch), neither system failed a request or a check, and both gave equal answers to 5,000 searches.
- Both had one shard, one copy and 3,000 writes/s, and they ran alternately. Only Tidemark used TLS.
- A class runs for 4 s in each run, so a merge can move its figure by 600 µs either way. The low figures of `geo` are such errors.
- Gateways and relays take 400 to 570 of Tidemark's µs.
- Latency at the median was 9 to 10 ms against OpenSearch's 7 to 8. At p99 it was 18, 137 and 17 ms against 34 to 35.

### Requests outside the mixes

[These 20 requests](review-requests.jsonl) were written from the manual alone. CPU µs per search from one run of
[`compare_requests.py --seconds 1`](internals/comparison.md#your-own-requests), without writes or TLS. The geometric mean is 3.2x.

| request | Tidemark | OpenSearch | ratio |
| --- | --- | --- | --- |
| `prefix_categories` | 851 | 1,048 | 1.2x |
| `collapse_seller` | 1,802 | 3,157 | 1.8x |
| `price_trend` | 3,116 | 5,661 | 1.8x |
| `autocomplete` | 890 | 1,868 | 2.1x |
| `category_top_hits` | 1,726 | 3,862 | 2.2x |
| `highlight` | 1,313 | 3,157 | 2.4x |
| `query_syntax` | 968 | 2,419 | 2.5x |
| `seller_page` | 545 | 1,633 | 3.0x |
| `nearby_ranking` | 1,295 | 3,960 | 3.1x |
| `price_guide` | 654 | 2,034 | 3.1x |
| `similar_listings` | 2,371 | 7,884 | 3.3x |
| `spelling` | 1,435 | 5,464 | 3.8x |
| `followed_feed` | 1,338 | 5,348 | 4.0x |
| `phrase_boost` | 1,215 | 4,925 | 4.1x |
| `map_viewport` | 1,456 | 6,297 | 4.3x |
| `brand_sellers` | 7,902 | 34,255 | 4.3x |
| `saved_search_count` | 531 | 2,609 | 4.9x |
| `shuffled_feed` | 766 | 4,153 | 5.4x |
| `fuzzy_text` | 3,817 | 22,288 | 5.8x |
| `phrase_prefix` | 1,154 | 7,548 | 6.5x |

- `prefix_categories` misses the goal of 1.5x. It has few distinct prefixes, so without writes both systems can reuse responses.
- [Variants that never repeat](search-cost/requests.jsonl) gave 2.5x for that request, and 8x and 28x for date histograms of all documents by month and by day.
- The totals were equal except in one `phrase_prefix` search. The systems can
  [choose different completions](../docs/compatibility.md) when a prefix has more than `max_expansions`.

### Writes

At 3,000 writes/s, a write took 388, 463 and 738 µs in those three runs, against OpenSearch's 674, 514 and 600: **1.7x, 1.1x and
0.8x**. The index node's share was 82, 107 and 299 µs; the measurement lasts only 5 s, so one merge can dominate it.
The rest is largely a fixed cost of relays, gateways and log nodes, so the ratio rises with the write rate.

### Beside version 0.1.0

CPU µs in three alternating runs of `compare --only tidemark`, with 1 million listings in two shards, 10,000 writes/s and 9,000 searches/s.
The standard mix, whose shapes were the only fast ones in 0.1.0, costs about 7% more.

| | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| A search of the standard mix | 379, 350, 335 | 379, 372, 375 |
| ... on the index node | 164, 154, 145 | 193, 181, 183 |
| A write | 191, 191, 167 | 210, 188, 184 |

[The journal](peer-comparison.md) has each run, and earlier comparisons with OpenSearch for the standard mix and for higher write rates.

## Beside version 0.2.0

Three alternating runs of `bench --listings 100000 --write-rate 3000 --search-rate 1000 --duration 20s`, each on a new
`local up --regions 2 --heap 1g`, on an otherwise idle virtual machine with 32 AMD EPYC cores. No request failed. The nodes' median CPU use
is 2% higher, which is within 0.2.0's range. Runs this short include compilation, and the host withheld CPU time during the first two pairs.

| | 0.2.0 | 0.3.0 (`525d31cd`) |
| --- | --- | --- |
| Cores used by all nodes | 11.77, 11.23, 10.19 | 14.01, 11.47, 9.43 |
| Median lag in the remote region, ms | 144, 115, 114 | 170, 118, 114 |
| Median search, ms | 10.9, 7.4, 7.0 | 16.8, 7.6, 7.2 |
| Loading the listings, s | 8.8, 5.9, 6.3 | 7.1, 6.8, 6.7 |

## One region at its peak

Home has 3 log nodes and 3 other nodes, of 8 cores. The region is 250 ms and 200 Mbit/s away. It has four copies on 12 index nodes with 8 cores
and 24 GB of disk, and 12 gateways, 3 relays and 8 generators with 4 cores. TLS is on. Busy cores include the machines' network tunnels, about 20 at 45,000 searches/s.

| | goal | result | commit |
| --- | --- | --- | --- |
| Marketplace mix | 20,000 searches/s at p99 100 ms | Missed. The limit is 12,000 to 13,000/s: of 12,000, 1.4% were refused, at p99 424 ms. | `c7907476` |
| | | 8,000/s ran at p99 71 ms, with none refused. | `86e4390` |
| 45,000 standard searches/s, 10 minutes | Search p99 50 ms; lag p50 210 ms; 55 busy cores | Missed. Search p50 33 ms, p99 918, maximum 29 s; 0.04% refused. Lag p50 about 310 ms. About 92 cores. | `c7907476` |
| Then a local rebuild to 12 shards | No refusal; lag p99.9 500 ms; 10 minutes | Missed. 0.7% refused, and 2.6% after a machine was lost at 390 s. Search p50 54 ms, p99 1,155; lag p99.9 1,769 ms. No cutover in 15 minutes. | `c7907476` |
| The same with a third of the index nodes, listings and writes | | Missed. No search failed before the rebuild, and 0.16% during it. It took 692 s, the last 132 without load. | `ac1dcc57` |
| A rebuild from home, from 12 shards to 6 | The same, in 15 minutes | Missed. 4% refused, and 42% copied after 10 minutes. | `ca372c48` |
| WAN bytes per write | 300 | 345 to 349; [158 in 0.4.0](#beside-version-030) | |

The index nodes' CPU is the limit: searches and merges leave a rebuild under one core on each. In the run of `c7907476`, the hosts withheld about 11 of the region's cores,
and one generator retransmitted heavily, which probably sets the searches' tail.

## A change of leader, and a rolling upgrade

Five regions up to 250 ms away, with 2 million listings in two copies, 1,000 searches/s, and 10% of channel messages reordered and 10% duplicated.
In 360 s the leader was killed, and then 13 nodes, of home and of the farthest region, went from commit `4e1bddf1` to `04462f23`, one every 24 s.
The [audit](../docs/testing.md#the-audit) ran throughout and found no violation.

| | goal | result |
| --- | --- | --- |
| Failed writes and searches | None | None, of 10.8 million writes and 360,000 searches |
| Longest time without a saved write | 1.5 s | 0.7 s |
| Maximum lag | 1.5 s | Missed: 1.0 to 1.1 s in three regions, 1.5 s at 190 ms, and 1.8 s at 250 ms, where the audit saw 1.9 s |
| From a node's stop to green | | 9 to 30 s |

## Five regions with 4,500 searches/s

This section and the next four were measured on version 0.1.0 and its predecessors, and have not been repeated.

| | |
| --- | --- |
| Machines | 29 shared virtual machines with 150 cores, 18 of them for the generators; 4 GiB of memory per core and 24 GiB of disk each. Processor speed varies by up to a factor of 2, and traffic crosses tunnels that take about half a core of each machine. |
| Roles | 3 log nodes of 8 cores. In four regions, 3 nodes of 6 cores with one copy. In the farthest, 3 relays with gateways and 6 index nodes with two copies, all of 4 cores. |
| Network | 80, 130, 190 and 250 ms from home; 200 Mbit/s per pair of regions; TLS |
| Flags | `--listings 20000000 --shards 6 --write-rate 30000 --search-rate 4500 --search-regions farthest --compare-ratio 0.001` |

## Steady load

Commit `f1c57bd`, with `--warm-up 60s --duration 180s`. No request failed, and no check.

| ms | p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- |
| Lag, home | 75 | 135 | 399 | 498 |
| Lag, 80 ms away | 113 | 245 | 422 | 520 |
| Lag, 130 ms away | 134 | 229 | 475 | 533 |
| Lag, 190 ms away | 167 | 283 | 569 | 692 |
| Lag, 250 ms away, with the searches | 245 | 367 | 610 | 815 |
| Write acknowledgement | 21 | 48 | 279 | 438 |
| Search | 25 | 90 | 129 | 221 |

One stall of acknowledgements, of up to 440 ms, sets the p99.9. It began when a 20 s compaction of the leader's store ended, and the leader waited for
its disk. On an emulated link with 1% packet loss, [parity](internals/channel.md#packet-loss) lowers a relay's median lag from 409 to 166 ms.

![Lag and search latency in each second of the run](lag-steady.svg)

| stage of the farthest region's lag, ms | p50 | p99.9 |
| --- | --- | --- |
| Acknowledgement | 21 | 274 |
| Wait for the tick | 26 | 103 |
| WAN, of which 125 are distance | 139 | 291 |
| Apply and open | 30 | 173 |
| Read point | 8 | 23 |
| Probe | 16 | 43 |

A copy took 4.0 to 4.6 cores with its relays, gateways and lag probes, the leader 3.0, and a follower 1.0. The farthest region took
11.3 cores on its index nodes and 3.5 on its relays and gateways. [Sizing](sizing-0.3.0.md) derives its costs from such runs.

## One fault

Commit `f1c57bd`, one run of 140 s; the paused relay is from `c5be548`, with clients on the other two gateways. No search failed
on a surviving gateway.

| fault | maximum lag, ms | longest search, ms |
| --- | --- | --- |
| The leader paused for 5 s | 1,597 | 150 |
| The leader killed | 1,270 | 166 |
| An index node paused for 8 s | 545 | 135, and 317 when it resumed |
| An index node killed | 496 | 236, and 442 when it had restarted |
| The link from home to the farthest region cut for 10 s | 971 | 444 |
| The relay that pulls the WAN copy paused for 8 s | 774 | 241 |
| That relay killed, with its gateway | 827 | 3,817 |

The last kill also removed one of three 4-core gateways, and restarted it cold after 5 s.

![Lag and search latency through six faults](lag-faults.svg)

## Rebuilds

| region | from home, to 12 shards and a stemmed field | share of the spare link | from local data, back to 6 shards |
| --- | --- | --- | --- |
| Home | 156 s | | 262 s |
| 80 ms away | 527 s | 86% | 190 s |
| 130 ms away | 565 s | 80% | 185 s |
| 190 ms away | 599 s | 75% | 221 s |
| 250 ms away, with the searches | Copied after about 670 s; then paused, with full disks | 69% | Copied after about 320 s |

The first is commit `6f91595`, the second `f1c57bd` with one copy and 1,500 searches/s in the farthest region; its maximum lag was 1.2 s. The
load ended 580 and 240 s after they began. The link limits a rebuild from home: 7 GB at the full spare rate take 435 s. CPU limits a local one.

The farthest region's index nodes were too small for two generations beside the searches. They had 0.6 idle cores before the rebuild,
11 GB of page cache for 20 GB of index, and 24 GiB of disk. [Sizing](sizing-0.3.0.md#formulas) asks for twice that memory and 36 GB of disk.
The present limits on heap, page loads and merges postdate that run, and it has not been repeated with them.

In [a region on pinned cores](internals/pinned-region.md), four index nodes each hold 1.5 million listings, under 20,000 searches/s and 5,000 writes/s. A local rebuild from two shards to four,
with traffic through the cutover, misses the goal of 1.5 times the steady search p99. The ranges are over three and four runs on a 32-core AMD EPYC.

| cores per node | search p99 before | during the rebuild | refused searches | lag p99.9 | time |
| --- | --- | --- | --- | --- | --- |
| 4, of which 1.5 are busy | 12 to 16 ms | 22 to 26 ms | None | 167 to 177 ms | 39 to 53 s |
| 3 | 13 to 14 ms | 81 to 134 ms | 120 in one run | 198 to 248 ms | 53 to 60 s |

Two more runs on three cores, from which the host withheld CPU, refused about 2% of the searches.

## An outage, and the write ceiling

Both are from commit `a03c0e2` with `channel.prefer_followers`, while a second cluster used the same links.

- **Outage.** The region 190 ms away was cut off for 900 s, with 2 minutes of retention. It answered throughout, and was current 250 s after the cut
  ended. Its link had 275 Mbit/s, of which the other cluster took about 80 for the first 75 s. At 200 Mbit/s the estimate is 360 s.
- **Write ceiling.** Of 100,000 writes/s offered, on links of 480 Mbit/s, 83,000 to 93,000 were saved in each of eight periods of 10 s.
  The regions stayed within about a second of home, and the backlog waited in the generator. The leader was 84% busy, and the farthest region's
  index nodes 80 to 92%, which engaged flow control.

## Five regions on one machine

Commit `4b18d80` on 16 shared cores: 15 node processes, two copies of 2 shards in each region, 1 million listings, 200
searches/s, and 10% of channel messages reordered, 10% duplicated and 1% dropped on every hop.

| run | saved writes/s | lag p50, farthest region | maximum lag | violations |
| --- | --- | --- | --- | --- |
| 30 s without faults | 3,087 | 342 ms | 1,204 ms | 0 |
| 110 s, with `kill -9` of the leader, of a relay with one copy of a shard, and then of the other copy | 2,985 | 289 ms | 1,139 ms | 0 |

After each run every region equalled what the generator saw saved. At 4,000 writes/s lag exceeded 3 s.

## An idle node

An idle home node uses 0.34 to 0.49 cores, and each empty replica adds about 0.003. Most of it is the heartbeats and polls that detect failures and bound
`lag_ms`; [`timer_scale`](../docs/configuration.md) lengthens most of them. Measured with `journal/idle-cpu.py` on one local region, on three cores of a loaded machine and
without the optimizing compiler.
