# Backfill

2027-01-06. **Decision:** one protocol serves rebuilds, catch-ups and lost shards. It compares each chunk with a small map of recently
written ids, and one replica of a shard runs it. [cpu-scheduler.md](cpu-scheduler.md) supersedes "Yielding CPU".

## The problem
A rebuild, a catch-up past retention, a new region and a shard that has lost every replica all need the same thing: copy
documents in key order while the live stream changes them, in bounded memory, and resume after a crash or another gap.
The protocol as first modelled keeps a version for every document and every tombstone until the
end, and applies one chunk at a time. A real shard has 25 million documents, and must index on many cores with a round
trip of 250 ms.

## What is really needed for the comparison
The obvious implementation looks up each chunk record's `seq_no` in Lucene and keeps all tombstones in a map. That needs a
reader of the uncommitted documents, and memory that grows with the duration: 4,500 deletes/s for ten minutes is 2.7
million ids. Three observations remove both.

1. The live stream applies everything after `liveFromSeqNo`, so a chunk record after that position is skipped unread.
2. A chunk is the exact state at its mark. Its record is outdated only if the live stream applied the same id *after* the
   mark. Each request's minimum mark is the current live position, so only ids written during the last round trip matter.
3. Only ids in the hash ranges that are being requested matter, since a later request has a later mark.

So the "tombstones" are a small map of recent ids, pruned as chunks complete. If it passes 100,000 entries, the waiting
chunks are requested again at a later mark. A lock per id makes comparison and write atomic; no lookup in Lucene is left,
and in a shard that started empty a chunk's documents are plain appends.

A chunk also waits until the live stream has passed its mark. The comparison does not need that (removing the wait fails
no test, because the shard still waits for the highest mark before it is exact), but it lets the receiver check the
source's history through the whole mark. `models/backfill.pml` checks this form of the protocol.

## Pipelining without knowing the keys
A source answers with a prefix of the requested range, so the next request's start is unknown until the answer arrives.
Hashes are uniform, though: the first chunk shows the density, and from then on the shard requests consecutive slices
that should fill 70% of a chunk. A slice that does not fit is completed by a second request. Chunks are accepted in cursor
order and indexed in parallel. A node has 96 chunks of 512 KB in flight, about twice what 200 Mbit/s x 250 ms needs.

The first estimator divided by each chunk's size over the limit. With 1 MB documents and a test's 400-byte limit, one
document shrank the slices by a factor of thousands, nearly every request came back empty, and 1,100 documents had not
arrived after three minutes. A chunk now counts as at most full.

## Who runs it
There is no election. Each replica ranks the live replicas of its shard by documents copied, then by placement order,
and runs the backfill if it comes first. Outdated reports can make two run; the one behind then stops. As soon as any
replica is exact, the others copy its commit. The progress of a dead runner is not transferred: its successor starts from
its own state.

## Yielding CPU
This is the first design; [small-machines.md](small-machines.md) shows how it starved, and what replaced it.
Chunks are indexed on their own pool, whose threads have nice value 9. Linux then gives them idle cores in full, and
each 13% of what a normal thread gets. That approximates "what is left over, and at least a tenth" with no controller. It is
not a tenth of the machine when many normal threads compete for each core: with six nodes on nine shared cores, 10,000
documents per shard took 31-47 s. The disk has no such
priority; only the window bounds it. The effect on search latency has not been measured on dedicated machines.

## Home and local, first runs
100,000 standard listings, two regions on one oversubscribed machine, no writes, one run each: from home to three shards
9 s, with 43 MB on the WAN; from local data to two shards 10 s, with none. Both were limited by CPU, so this shows only the
bytes saved. With 1,500 writes/s and a 20 s outage past retention in the middle of a rebuild from home, the region was
current 9.9 s after the heal, and `verify` was clean. With the default window, 1,100 documents of 1 MB (highly
compressible) were backfilled in 7 s on heaps of 512 MB.

## Do the tests notice a missing rule?
The simulation runs the real classes on real Lucene and compares every reported tick with a model. Each rule was removed
in turn, with 10 seeds and 12 directed cases:

| removed | failing seeds | failing cases |
| --- | --- | --- |
| the comparison with recent ids | 9 | 5 |
| the check of the minimum mark | 9 | 4 |
| home as the only source after a gap | 2 | 0 |
| syncing a commit's segment files | 0 | 3 |
| committing only at or before the point | 0 | 1 |
| the history check | 0 | 1 |
| the rescan after a gap | 0 | 0 |

The last row was a hole in the tests: random faults rarely put a gap inside a backfill that then survives to the end.
There are now two directed cases for it, and both fail without the rescan.

## Beside other systems
| system | its approach | here |
| --- | --- | --- |
| Elasticsearch and OpenSearch cross-cluster replication | A follower shard mirrors one leader shard. When its retention lease has expired, an operator recreates it. | A shard is a hash range of the home store, so any layout can follow. Expiry starts a backfill of only the changed documents, and the old point serves meanwhile. |
| `_reindex` and an alias | Copies a snapshot, and misses the writes made meanwhile. | The live stream starts first, and a generation is ready only when it is exact at a current tick. |
| OpenSearch pull-based ingestion | A shard is tied to a stream partition. | One stream, filtered by hash range. |
| Venice | Builds a numbered version beside the current one, and replays a time window over it. | The same numbered generations and per-region switch, but from an exact position. A region that is cut off holds up no other. |
| Databus | A client that falls off the relay goes to a separate bootstrap service, and must tolerate repeats. | The store itself is the bootstrap source, and the shard rejects older records. |
| DBLog, Debezium | Chunks are interleaved with the log between two markers, and keys changed in that window are dropped from the chunk. | The nearest relative: the map of recent ids is that window. Because a chunk carries its mark, it can use another connection with its own pacing. Permanent tombstones let a catch-up deliver deletes. |
| CirrusSearch | Swaps, then replays. | Replays, then swaps, so no result goes backward. |
| Vespa | Reindexes in place, and tombstones expire. | Two generations cost twice the disk, but no query sees a mix. |
| nrtsearch | Replicas always copy segments. | Segments are copied only to restore a replica, and never over the WAN. |

## Live puts are left to the chunks that are still to come
On separate machines a local rebuild of only 2 million listings took 150 to 340 s beside 30,000 writes/s. In a profile of
a node, the backfill had 11% of the samples. The new generation's *live* records had 33% and most of the 22% of merges:
they go through `IndexWriter.updateDocument`, for the whole shard from the first second, and each progress commit flushed
them. The limit on bulk CPU then left the backfill its guaranteed tenth.

A hash that has not been requested yet will be read at a later mark, so its live puts are now skipped. This replaces
observation 1 above for puts: a chunk's put is applied unless the id is among the recent ones. On average it halves the live
work. Skipping deletes too would be wrong, and the model shows it (`NO_EARLY_DELETES`): after a restart a pending range can
hold documents, and a local chunk has no tombstone for them. Progress commits also back off from 5 to 30 s.

Later changes to indexing, commits and the second copy are in [rebuild-speed.md](rebuild-speed.md).
