# One total order, and one sequencer

2027-01-06. **Decision:** one order covers all indexes. The leader resolves writes speculatively in parallel, and confirms them
serially. [write-path-speed.md](write-path-speed.md) supersedes the store's layout, and [write-resend.md](write-resend.md) the handling
of a lost leader.

## The problem

Every response carries one watermark that must mean the same on every shard, and a rebuild must be able to cut the key
space differently. An order per shard gives neither: the watermark becomes a vector, and its components are tied to one
layout. One order across all indexes makes the watermark a number and a cut a position. Its price is a single sequencer,
which must take 100,000 writes/s. Half of them are partial updates that need the old source.

## Where a write is resolved

| option | why not |
| --- | --- |
| Replicate requests, and resolve them on every log node at apply | Lookups, merges and validation run three times, on the one apply thread. Records for the channel would be compressed after the commit, on the lag's critical path. |
| Resolve on one leader thread | Parsing, lookups, validation and compression measured 38 µs per write, which is 26,000 writes/s. |
| Partition the keys over several resolver threads | The items of a bulk would no longer apply in order, and a catalog change needs a barrier across all partitions. |
| **Resolve speculatively in parallel, confirm serially** | Chosen. |

Only the last was built. Workers resolve slices of up to about 128 operations against the store and a map of recent writes. The serial
step looks each key up in that map once more, and resolves again only if the document has moved on. One rule makes this
safe: a slice is valid while the catalog is the one that it was validated against, and nothing newer than the store's
position at its lookups has been evicted from the map. Otherwise it is prepared again. The same path serves a catalog
change, a full map, and a slice that stopped early because its documents were large.

A conflict, a no-op, a 404 for an index and a commit probe have one mechanism too: each waits for the next Raft entry,
which is empty if there is nothing to write. That proves both that the state it read is committed and that the node still
led when the request arrived.

A request that loses its leader is declined as not executed unless one of its own records reached the log. The gateway
can then resend most of the requests that a failover catches in the queue.

## Updates copy bytes

A tree merge would re-serialize the document and change `1.10` to `1.1`. The merger instead splits the already validated
source into members by scanning for quotes and brackets, and copies ranges. It is 3% of the workers' Java samples. Validating the
merged document is 39% of them, across all write kinds, a third of that in date parsing. Validating only the patch
was rejected: a patch to `location.lat` is valid or not depending on the rest, and the stored document may not fit a
generation that began after it was written.

## The store

The starting assumption, from a prototype, was that one apply thread is not enough. That figure had included
compaction. With compaction on RocksDB's own threads and up to 16 entries per write batch, one writer thread is enough,
so each snapshot and each flush is the exact state after some entry. Several writers would have lost that, and backfill
marks rest on it. The writer runs behind a 16 MiB queue, so that a RocksDB stall does not delay acknowledgements or the
channel.

Blob files for the sources were expected to win. One run each, side by side on a shared 32-core machine: 3 million
listings, then 4 million writes of the standard mix, 2 GiB of store memory.

| | table files | blob files |
| --- | --- | --- |
| Load, writes/s | 114,000 | 109,000 |
| Mix, writes/s | 156,000 | 147,000 |
| CPU per write of the mix, with compaction | 23.4 µs | 21.1 µs |
| Random read with source | 18.5 µs | 17.6 µs |
| Full scan, documents/s on one thread | 420,000 | 193,000 |
| Size | 2.8 GB | 4.2 GB |
| A flipped byte is reported as | the file and offset | `Blob CRC mismatch`, no file |

Table files stay. Their compaction cost grows with the level count, so the comparison is worth repeating at 20 million
documents and beyond. A scan for changes only passed about 1.8 million ids per second. The layout has since changed: see
[write-path-speed.md](write-path-speed.md).

## The ceiling

Three log nodes as separate processes (`-XX:ActiveProcessorCount=8`, 4 GB heap, one shared disk), one client on the
node transport, no regions. Listings of about 900 bytes; the mix is the standard one, with 64 bulks of 100 in flight
plus single writes. Other work kept the load average of the 32-core machine at 36 to 166, so every figure is a lower
bound, and the ceiling on idle 8-core machines is still to be measured.

| run | load average | saved writes/s | acknowledgement p50 / p99 |
| --- | --- | --- | --- |
| Load of 2 million, with a profiler | 36 | 56,000 | 73 / 668 ms |
| Load of 3 million | 50 | 93,000 | 61 / 174 ms |
| Mix, unthrottled | 57 | 105,000 | 40 / 109 ms |
| Mix, unthrottled | 55 | 42,000 | 160 / 495 ms |
| Mix, unthrottled, two runs | 120, 166 | 8,900 and 5,500 | 0.6 / 2.7 s and 1.3 / 2.1 s |
| Mix at 30,000/s, three runs | 39, 44, 59 | 30,000 | 11 / 73, 10 / 50 and 124 / 732 ms |

CPU time varied far less than throughput. Per write of the unthrottled mix, on the leader:

| stage | µs | limit if it had its cores to itself |
| --- | --- | --- |
| Serial step | 3.5-4.3 | 230,000 writes/s or more |
| Store writer, one thread | 9-12 | 80,000-110,000 writes/s; 156,000 when run alone |
| Workers | 35-39 | |
| RocksDB flush and compaction | 10-25 | |
| Whole leader | 68-95 | 85,000-118,000 writes/s on 8 cores |

So the sequencer is not the limit. The store's writer thread and the leader's total CPU both sit near 100,000 writes/s,
with no slack. The first things to try are decoding batches off the writer thread, and a fast path for ISO dates.

## Bugs and wrong guesses

- A full batch was first sealed just before the next record was added. When that seal also emitted a tick, the tick took
  the position that the record had already been given. The always-on check of consecutive positions caught it, in the
  test of small updates to a 1 MB document. Batches are now sealed after the record.
- Checking checksums on reads is not enough: a follower reads almost nothing, and a store with a flipped byte opens
  without complaint. Hence the scrubber.
