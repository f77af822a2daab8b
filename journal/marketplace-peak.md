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

## Question 3: do five regions hold 200,000 searches/s, through a rebuild and the leader's death?

A region of 96 index cores does not hold its share of the marketplace mix, so this run uses the standard mix. What is unknown is whether home feeds four capped links at the full rate,
and whether the promises hold at that size. Each remote region has 12 index nodes, 3 relays of 4 cores, 6 gateways and 4 generators. Home has 3 log nodes, 6 index nodes,
3 nodes with a relay and a gateway, and 2 generators. All others have 8 cores: 114 machines and 864 cores, of which the generators have 144.
