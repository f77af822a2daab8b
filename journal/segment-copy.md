# Every replica indexes, or one indexes and the others copy its segments

2027-01-06. **Decision:** every replica indexes. Segments are copied only to create or restore a replica.

## The problem
Each copy of a shard inverts, flushes and merges the same documents. Flushes and merges are about two thirds of that cost,
and their results could be copied inside a region.

## The options
| option | a follower's work |
| --- | --- |
| **Every replica indexes** (chosen) | Everything. |
| Copying at each flush | It inverts into its own memory segment and keeps its own deletions, so a tick needs nothing from the primary. Every 55 ticks it adopts the primary's flushed and merged files. |
| Copying at each tick | It only opens files. The primary flushes at each tick, and sends the segment and all changed deletions. |

[segment-copy.patch](segment-copy.patch), against `f2fda69`, implements both kinds of copying at the storage level, with a
benchmark. Each replica is a process. Files go over TLS 1.3 on loopback (the JDK's), and are checked against their footers
when opened. A merged segment goes ahead on a second connection, before any reader has it. There is no failover.

## Measurements
One shard of 2.5 million listings, 3,750 standard writes/s in real time, 55 s after 16 s of warm-up (30 after 25 for
copying at each tick). CPU excludes the generator and the JIT compiler. Lag runs from a tick's scheduled start to its open
reader. In every run, all replicas had the same document count at each tick, and at the end the same digest of every id,
position and source. With copying at each flush, that digest also equalled the one of a replica that indexed alone.

| design | primary, µs per write | follower | mean per copy | LAN bytes per write | follower's lag, p50 / p99 ms |
| --- | --- | --- | --- | --- | --- |
| Every replica indexes | 87 | 87 | 87 | 0 | 12 / 38 |
| At each flush, 2 copies | 94 | 41 | 68 | 3,302 | 13 / 46 |
| At each flush, 5 copies | 115 | 47 | 61 | 13,207 | 13 / 31-33 |
| At each tick, 2 copies | 189 | 37 | 113 | 5,144 | 42 / 92 |
| At each tick, 5 copies (extrapolated) | 220 | 37 | 74 | 20,600 | |

Each row is one run, on cores that were otherwise nearly idle. The earlier runs were on oversubscribed cores, where lag
reached seconds for every design and merges often did not end within the run. Their µs per write:

| design | primary | follower |
| --- | --- | --- |
| Every replica indexes | 90, 101, 100 | |
| At each flush, 2 copies | 90, 119 | 43, 51 |
| At each flush, 5 copies | 112, 81 | 43-46, 43-46 |
| At each tick, 2 copies | 194 | 48 |

## The decision
Copying at each tick costs more than indexing twice, because it brings back the flush per tick, and it triples the lag of
this stage. Copying at each flush does win on CPU: 19 µs per write and copy with two copies, and 26 with five. At 30,000
writes/s that is 0.6 to 0.8 cores per copy, or 11-15% of the 168 µs that a write costs in [the comparison](peer-comparison.md). It would also give all copies the same
segments. It is not integrated, for these reasons:

- **LAN.** Each follower receives 100 MB/s at that rate, in bursts of a whole merge.
- **A follower would depend on its primary.** If that is paused, the follower's buffer grows until it flushes for itself.
  Its segments then differ from every other replica's, and copying can resume only with a whole shard. The same holds after
  each failover, for any follower that had not received the same files. Today a replica needs only the stream, and the loss
  of one changes nothing for the others.
- **It needs a primary per shard,** with election and fencing, since two primaries would use the same segment names.
- **A wrong segment would reach every copy,** and copies could no longer be checked against each other.

Searches are most of the cores, so the saving is small beside those costs. Copying at each flush is the design to take up
for a workload with many copies and few searches.
