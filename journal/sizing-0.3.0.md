# Sizing with the costs of 0.3.0

This was the manual's page until 2027-01-09. [The current one](../docs/sizing.md) has the figures of 0.4.0.

The costs on this page are measured with the [benchmark's listings](../docs/benchmark.md#the-workload) of 900 bytes. Size a shop by the
[marketplace mix](../docs/benchmark.md#the-marketplace-mix), which has text in several fields, filters and facets; the standard mix searches only titles.
**Every figure for 400 million listings is an estimate.** The largest measurements are a cluster with 20 million, one process that searches
60 million, and one home store with 50 million.

## Measured costs

Version 0.4.0 has been [measured on one machine](performance-0.3.0.md#beside-version-030), with 4 million listings in 2 shards and 20,000 writes/s:

| cost | value |
| --- | --- |
| A search of the marketplace mix | 0.9 to 1.2 ms on the index node, and 0.27 to 0.32 ms on the gateway |
| A write, per copy | 58 to 73 µs on the index node; up to 130 soon after a load |
| A write, on a region's three relays and on home's gateways | About 40 µs, and 50 |
| A write, on the leader and on a follower | About 100 µs, and 34 |
| WAN, per region | 158 bytes per write |

**The costs below are those of 0.3.0 or earlier.** So are the formulas and estimates, except for the live WAN traffic and the log that an outage misses.
*Cluster* is [`tidemark bench`](performance-0.3.0.md) on separate virtual machines, with 20 million listings and 30,000 writes/s.
*Harness* is one real shard, or the real sequencer and store, in a process with 4 GB of heap on 4 shared cores, without network or
Raft; [the journal](large-data.md) has its commands.

| cost | value | measured by |
| --- | --- | --- |
| A search of the marketplace mix on 20 million listings | About 4 ms in the index nodes' search threads | Cluster |
| A search of the standard mix, in three calls | 0.65 ms in those threads, 0.9 ms on index nodes in all, and 0.33 ms on the gateway | Cluster |
| A write, per copy, with relays and gateways | 145 µs; up to 230 during large merges | Cluster |
| A write, on the leader and on a follower | 100 to 110 µs, and 30 to 50 | Cluster |
| A write, in one shard of 3 to 25 million listings | 73 to 95 µs | Harness |
| WAN, per region | About 410 bytes per backfilled listing, by estimate | Cluster |
| A backfilled listing | 68 µs on an index node, 6 more from local data; 11 to 16 at home | Harness |
| Index on disk | 0.8 to 0.9 kB per listing; by estimate up to 1.2 between merges, when a third are deleted | Harness |
| Search cache | Outside the heap: 28 bytes per listing for its rows, and 125 with the four copies that the marketplace mix uses. | One segment |
| Other heap of an index node | 100 MB, and 5 bytes per listing | Harness |
| Home store on disk | 0.5 to 0.6 kB per listing, and up to 5 GB for compactions | Both |
| The store's indexes and filters, in native memory | 5 bytes per listing | Harness |
| Disk writes, per write | 3 to 5 kB in a copy, 1 to 2 kB in the store | Harness |
| Disk reads, per write, with no page cache | 0.7 to 0.9 at 50 million, of 8 kB each | Harness |
| Opening a shard, which verifies all its files | 0.3 to 1 s per GB from the page cache, 2 to 3 from a disk of about 0.5 GB/s | Harness |

### Cost against data size

[One process](search-cost.md#cost-against-data-size) searches all shards, with descriptions cut to 60 characters, and without network, writes or reused results.
CPU times are the ranges of three rounds. The sizes ran one after another on a busy machine, whose speed varied by up to a factor of 2.

| listings, in shards of 3.3 million | 3.3 million | 20 million | 60 million | 3.3 million, whole descriptions |
| --- | --- | --- | --- | --- |
| A search of the marketplace mix, ms | 0.9 to 1.2 | 4.4 to 5.3 | 7.9 to 8.2 | 1.5 to 1.8 |
| A search of the standard mix, ms | 0.27 to 0.33 | 0.46 to 0.63 | 1.8 to 1.9 | 0.40 to 0.48 |
| Heap after a collection, GB | 0.2 | 1.3 | 3.7 | 0.2 |
| Cached titles and descriptions outside the heap, GB | 0.4 | 2.4 | 7.3 | 1.6 |

From 20 million on, a standard search's cost is proportional to the data. That of the marketplace mix grows more slowly, but the formulas below do not rely on that.

## Formulas

`N` is the millions of listings, `W` the writes per second, and `S` a region's searches per second. The CPU terms are fitted to
the costs above. Scale the terms in bytes by the size of your documents, and measure your own queries.

| quantity | formula | reason |
| --- | --- | --- |
| Index nodes per copy, `n` | `N / 20` | The live bits, id filters and field lengths must fit a 4 GB heap beside the write buffers. A larger `-Xmx` raises the 20 in proportion. |
| Shards | `N / 5` | A backfill indexes a shard on one thread, at about 25,000 listings/s. |
| Index cores for searches, `C` | `S × (120 n + 195 N)` µs for the marketplace mix; `27 N` for the standard mix | Every search calls one node for each part of the index. |
| Cores per copy, with `R` copies | `(C / (R − 1) + 330 µs × W) / 0.7` | The other copies take a failed node's searches. The cost per write allows for many shards. |
| Gateway cores | `S × (150 + 60 n)` µs, divided by 0.7 | |
| Memory of an index node | Heap, the search cache outside it, and twice its index | **The index must fit the page cache**, and in a rebuild both generations. |
| Disk of an index node | Four times its index | Two generations, merges, and the documents that are overwritten during a backfill |
| Disk of a log node | `0.7 GB × N`, the tombstones, `raft.max_retention_bytes` and `channel.retention_bytes` | |
| Memory of a log node | Heap, `store.memory`, `5 MB × N`, the tombstones, and a page cache of at least `40 MB × N` | That caches every version. Sources may come from the disk. |
| Live traffic per WAN link | `158 bytes × W` | Half of the benchmark's writes change only a price. |
| Rebuild from home, seconds | `410 MB × N`, divided by 70% of the spare link | |

## A marketplace with 400 million listings (estimates)

30,000 writes/s, 45,000 searches/s in each of four distant regions, and 20,000 at home. The index has 80 shards. A copy is 560 GB
on 20 nodes.

| | CPU per search | index cores in each distant region | at home |
| --- | --- | --- | --- |
| Marketplace mix | 80 ms | 7,000 | 3,500 |
| Standard mix | 13 ms | 1,280 | 720 |

**The layout below is for the standard mix.** The marketplace mix also needs 11 GB more memory for every 20 million listings.

| | each distant region | home |
| --- | --- | --- |
| Copies | 4 | 3 |
| Index nodes, each with 64 GB of memory and 120 GB of SSD | 80 of 16 cores | 60 of 12 cores |
| Their CPU use at the peak; on the copies of a failed node's shards | 50%; 65% | 40%; 60% |
| Gateways, with 8 cores and 8 GB | 12 | 7 |
| Relays, with 4 cores, 8 GB and 30 GB of SSD | 3 voting and 3 leaf | The same |
| Log nodes, with 16 cores, 64 GB and 1 TB of local SSD | | 3 |
| **Cores, memory and disk in all** | **1,400; 5.3 TB; 10 TB** | **850; 4.1 TB; 10 TB** |
| WAN for the live stream | 38 Mbit/s in | 152 Mbit/s out |
| From relays to index nodes | 0.9 Gbit/s | 0.65 Gbit/s |
| From index nodes to gateways, at most | 41 Gbit/s | 18 Gbit/s |
| From gateways to clients, at most | 9 Gbit/s | 4 Gbit/s |

Searches are over nine tenths of the CPU, and every node renders up to five hits so that one round trip suffices. With 16 GB of
heap and 256 GB of memory per node, a search takes 5 calls in place of 20, which saves a seventh of the index CPU and two thirds
of the gateways. No node with a heap above 4 GB has been measured.

A log node's store has 200 to 280 GB, and the leader reads its disk up to 27,000 times a second. When reads take over 0.25 ms, it
overlaps up to 32 of them. With the store evicted from the page cache, 4 cores took 24,000 writes/s; no higher rate has been measured beyond memory.

### A rebuild

| source | time | limit |
| --- | --- | --- |
| `local` | About 10 minutes | 30,000 core seconds, of which an eighth of the cores need about 3 minutes; then the other copies |
| `home`, over 200 Mbit/s | About 4.5 hours | 164 GB per link |
| `home`, over 1 Gbit/s | 30 to 40 minutes | The link, and the followers' CPU. Raise `backfill.window_chunks`. |

### A six-hour outage

The region misses 648 million writes, or 102 GB of log. The default retention of 10 GB holds 35 minutes, so the region catches up
from the home store, which sends each changed id once: 182 million listings and 97 million tombstones, or 76 GB. That takes **about
2 hours** over 200 Mbit/s, beside the live stream, and about 15 minutes over 1 Gbit/s. The region answers throughout, labelled stale.

### Other limits at this size

- **Tombstones never expire.** Each takes about 30 bytes of disk and 1.5 of native memory on every log node, and a rebuild from
  home sends it. A whole day at the peak adds 390 million: 12 GB of disk and 0.6 GB of memory. Only the purge of the [deleted index](../docs/backup.md#deleted-indexes) frees them.
- **Replacing a log node** copies the store, which takes 40 minutes at 1 Gbit/s. The leader must keep the Raft log for that long,
  at 9 MB/s, and the default `raft.max_retention_bytes` holds 30 minutes. Set it to `100gb`.
- **An index node that restarts** reads its 28 GB before it serves, in about 70 s from a cold disk.

## The limit of one sequencer

| limit | writes/s | basis |
| --- | --- | --- |
| A leader with 8 cores | About 100,000 | It was 84% busy at the [measured ceiling](performance-0.3.0.md#an-outage-and-the-write-ceiling) |
| A link of 200 Mbit/s | 158,000 | 158 bytes per write |
| A disk of 100,000 reads/s, with a store far above memory | About 110,000 | Estimate from 0.9 reads per write |
| The one thread that writes the store | About 180,000 | Estimate from 5 to 6 µs per write in the harness |
| The one thread that orders the writes | About 270,000 | Estimate from 3.3 to 4 µs per write in the harness |

Larger machines remove the first three. So one sequencer is no longer enough at **about 150,000 to 180,000 writes/s** (an estimate),
five to six times the rate above. Beyond that, put different indexes or ranges of ids into separate clusters, which share no watermark.
