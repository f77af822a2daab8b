# The heap and the page cache of an index node

2027-01-06. **Decision:** G1 runs two mixed collections and reserves 25% of the heap, and a random read avoids the readahead.
[resource-budgets.md](resource-budgets.md) supersedes the separate limits of heap and disk, and [cpu-scheduler.md](cpu-scheduler.md)
the nice values and the deferred merges.

## The problem
On separate machines (`6f91595`), a node of 4 cores and 16 GiB served two shards of 4.5 GB, with 10,000 writes/s and 1,500 search
calls/s. 15 s after two backfills began, searches collapsed for 60 s and lag reached 5 s. The heap reached 4,095 MB with evacuation
failures, also before the backfills. The kernel took up to 2.1 cores and read 80 GB of evicted pages again.

None of the changes below had run on separate machines when this was written.

## Dead buffers waited for a marking
A buffer's arrays are humongous, and a remark freed 1.3 GB or more at a time. G1 starts no marking during its eight mixed collections,
which took up to 24 s. The launcher now asks for two, and reserves 25% of the heap in place of 10%, because humongous arrays take free
regions while the young generation fills.

[`HeapLoad.java`](HeapLoad.java) has two live shards, two backfills and 1.2 GB of ballast. Three rounds of 60 s, side by side:

| flags | evacuation failures | peak MB | pauses | their sum, ms |
| --- | --- | --- | --- | --- |
| Before | 12, 13, 14 | 4,092, 4,094, 4,093 | 84, 83, 83 | 1,465, 1,828, 1,487 |
| `G1MixedGCCountTarget=2`, `G1ReservePercent=25` | 0, 0, 0 | 3,740, 3,547, 3,647 | 99, 102, 94 | 1,532, 2,121, 1,476 |

In single runs, one mixed collection in place of two paused 2,479 ms against 1,548. Regions of 16 MB paused 982 ms against 579 without
backfills, though the ballast's size favours small regions, and `TokenLog` sizes its pages for 2 MB. `G1HeapWastePercent` was not tried.

**Then G1 marked without a break** (2027-01-08). At the regional peak, every third young collection of an index node started a marking, and the pauses of markings were 47% of all.
The adaptive threshold subtracts the reserve and the young generation from the heap, which leaves less than the live data. The launcher now fixes it at 45%.
Three runs each, alternately, of [a rebuild at half load](cpu-scheduler.md#at-half-load-the-target-is-missed); the host withheld CPU in the first of each:

| threshold | markings of four nodes | paused share of the rebuild | search p99, ms |
| --- | --- | --- | --- |
| Adaptive | 29, 19, 34 | 1.3, 0.8, 1.1% | 905, 81, 134 |
| **Fixed** | 13, 12, 12 | 0.9, 0.7, 0.7% | 253, 127, 82 |

We had expected those pauses to set the p99, and they do not. In `HeapLoad.java`, whose live data exceeds either threshold, both paused 1.1 to 1.3 s a minute, without an evacuation failure.

## What is live at once
The heap after a remark overstates it: 3.4 GB with the old flags and 2.5 GB with the new, under one load. The first two rows are the
maxima after a full collection every 0.6 s, less 60 MB of the harness, in single runs.

| part of 4,096 MB | MB | bound |
| --- | --- | --- |
| Two live shards, with 20 snapshots each | 530 | Buffers of 64 MB, which shrink beyond four readers. A snapshot keeps an array's earlier copies. |
| Two backfills whose flushes are slowed | 730, before 920 | A fifth of the heap. A full buffer waits for the previous flush. |
| Search cache, including builds and warming | 1,434 | `search.cache_ratio` |
| Chunks, received batches, block checksums | about 200, by estimate | 96 chunks; 16 MB per shard; 2.5 MB per GB |
| Total | 2,900, or 71% | |

The backfills' budget omitted their vocabularies, so a buffer is now a quarter of a backfill's share in place of a third. With the
buffers of a node that runs four backfills, [`BackfillCost.java`](BackfillCost.java) took 74, 73 and 71 µs per listing against 72, 74 and 75,
and left 23 segments against 18.

The sum is not one enforced limit. Large fetches and aggregations may take a quarter of the heap more, and a gateway in the same
process 30%. Holding every tick for 30 s took 3.4 GB. A replica does not do that: it holds 2 s of points, and two ticks per level past them.

## One missed page read 7 MB
The first suspects were the scrub and the backfill's output. But the development machine's disk has `read_ahead_kb` 8192, and a fault
on a mapped file reads that whole window. If the nodes' disks are alike, their 80 GB were only 12,000 missed sources, each of which
evicted 7 MB more.

| option | verdict |
| --- | --- |
| Ask for `read_ahead_kb` 128 | Still advisable, but the default must work. |
| `MADV_RANDOM` on the mapping | Merges would also read cold files by the page. |
| Lucene's `prefetch` | It backs off while most reads hit, so it skips a rare miss. |
| **`MADV_WILLNEED` before a random read of a block that was not read lately** (chosen) | The fault then finds its page, and starts no readahead. |

[`ColdReads.java`](ColdReads.java), per read of 1 KB, alternately:

| read | before | after |
| --- | --- | --- |
| Random, not cached: KB from the disk | 6,299, 6,954, 6,158 | 4.9, 5.1, 5.0 |
| Its CPU µs | 2,569, 2,148, 2,260 | 48, 42, 50 |
| Random, cached: CPU µs | 0.69, 0.51, 0.52 | 1.59, 1.47, 1.79 |
| Sequential, cached: CPU µs | 0.08, 0.08, 0.08 | 0.09, 0.09, 0.13 |

**Not built: keeping a building generation out of the page cache.** Opening a file maps and reads all of it for the block checksums, so
`posix_fadvise` alone would not evict it. Evicting it would cost nodes with enough memory a second read, and a miss is now cheap.

## The scrub
It already averaged 8 MB/s per replica, but read a replica whole at once, first 30 s after opening it. It now reads 512 MB at a
time, and resumes inside a file. A smaller replica is verified as often as before. It still reads through the page cache: direct
reads would turn 8 MB/s per replica of cached reads into disk reads.

## Overloaded searches
They ran at nice 9, like large merges and backfills, which therefore kept their share. They now run at nice 4, three times that
weight. The effect on searches, and on lag during an overload, was not measured.

## A rebuild that paused for good
Nodes with 24 GiB of disk held 9 GB of the old generation and over 12 GB of the new, after ten minutes of live writes and no merges. Under
the reserve the rebuild paused. By the code, a merge of 1 GB then never fits its share of the free space, so nothing frees any.

With less free space than five full merges, the limit is now a fifth of that space, at least 256 MB. Segments of over twice the limit are
left alone, and a backfill merges at the usual 16 to 21% of deletions in place of 50%. Those merges share the bulk CPU limit, so
they slow the backfill. A unit test covers the selection, but no disk was filled. A paused backfill still reclaims nothing of its own.
