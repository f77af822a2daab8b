# Attribute updates on a replica: immutable tables

2027-01-09. **Decision:** each segment keeps its updates in a small log-structured merge tree of immutable tables, one per tick at first. Heap tables, update files and commits share one format.
[shard-storage.md](shard-storage.md), sections 1 to 3, describes the mechanism.

## What changed from the first design

None of the rejected forms was built, so these are arguments, not measurements.

| first design | built | why |
| --- | --- | --- |
| An append-only buffer with a hash table and links, which searches read while it grows | An immutable table per tick | Searches share nothing mutable with the writer. One merge serves the heap, spills, compactions, commits and successors. Encoding and merging tables is 19% of the apply thread. |
| Each flush writes one file per segment | A spill once the shard has 4 MB | Counters cause no flush, and a few price changes cause no mapped file. |
| `buffered.updates` in a commit | One more update file per segment | It saves a format, and costs one sync per updated segment. |
| A bitmap, offsets and value bounds in the file | An index that is derived on opening | Opening reads the whole file anyway, for its checksums. It costs a byte of heap per entry, and up to 1.5 bits per document and table. No search read the bounds. |
| Queues of decoded changes, which drop derived indexes beyond a million | Queues of the ticks' encoded tables | The inputs have those already. A queue is unbounded, and lives only while its successor is prepared. |
| Lucene receives a merged segment's deletions by term | By doc id, from the successor | Lucene needs only a subset of the deletions, so no id is kept. |
| An update without its content fails the replica | It discards the replica | A test showed that the replay from its own commit fails at the same record forever. |

The design also missed that a point in time keeps heap tables. They now count in its limit, and are spilled with its memory segments. See also [bug 435](bugs/435-retained-snapshot-deletes-update-file.md).

## Measurements

[WriteCost.java](update-tables/WriteCost.java) drives one shard of **1 million** listings at 20 ticks a second, with 40 held ticks and a commit every 5 s, on three cores of a busy machine. It counts the whole process but the generator,
and has no network, batch compression or searches. Each row is **one run**; the range is of its last five sixths. The first sixth, with the JIT compiler, cost about twice as much.
"Paths" are eight packed fields, three grouped copies and two ordered ones, without columns in the copies.

| workload | CPU per write, in µs | of that, the apply thread | target |
| --- | --- | --- | --- |
| 100,000 increments/s, Zipf 0.9, no paths | 4.6 to 5.4 | 4.4 to 4.7 | |
| The same, with paths | **6.0 to 7.2** | 5.3 to 6.1 | 10 |
| 20,000 standard writes/s, with paths and the tiered policy | 40 to 48, mean 43 | 14.5 to 15.5 | |
| The same, with [the new policy](merge-policy.md) | **45 to 52, mean 48** | 13.8 to 15.2 | 50 |

Release 0.3.0 took 73 to 95 µs in another harness, on larger shards, and was not run in this one. A tick of 5,000 increments takes 27 to 30 ms, so one shard's apply thread ends near 180,000 a second.

**A larger shard will probably miss 50 µs.** This run merged 1.36 documents per write. The policy's model gives 1.51 at 3.3 million and 1.78 at 20 million, which is 50 and 55 µs before any further cache misses.

| part of a standard write | µs | roofline, estimated |
| --- | --- | --- |
| Merges: 1.36 documents at 16.7 µs | 22.7 | 5: per document, 90 postings at 20 ns, and 1.5 kB written at 1 ns per byte |
| The apply thread: 0.35 inversions, lookups, updates, paths | 14.7 | 3: per put, 900 bytes parsed at 2 ns, and 90 overlapping misses at 40 ns; per write, the update's figure below |
| Flushes: 0.29 documents at 23.6 µs | 6.8 | 1.5: a merge's work, and a sort |
| Commits, compilation, garbage collection | 3.7 | |

An increment needs about ten dependent cache misses, or 1 µs: id filter, terms index and block, `contentSeqNo`, previous entry, row, and two blocks of an ordered copy. Its profile has 26% in the id lookup, 20% in the paths, 19% in the tables,
and 16% in parsing the literal and reading the old value.

### Tuning of merges and flushes

Merges are the worst gap. Their profile is flat: file writes have 11%, the doc map 8%, and nothing else over 6%. Two changes were timed in three alternating runs, in µs per document. Each affects only its own stage.

| change | stage | before | after |
| --- | --- | --- | --- |
| A flush reads its terms from a sorted copy | Flush of 15,000 | 23.0, 20.2, 22.1 | 19.8, 20.9, 20.7 |
| A merge decodes mapped postings by blocks | Merge of 4 flushes | 25.0, 24.0, 23.1 | 22.7, 22.3, 23.0 |
| | Merge of 4 of those | 19.7, 24.9, 23.8 | 25.5, 19.4, 22.3 |

Each gains about 6% at best, which is within the noise. **A wrong guess:** the profile had promised 12% for each. Runs of 48 s on the whole shard showed nothing, since a random limit decides whether they include a large merge.
What remains is to merge less: a deleted limit of 33%, or one replica that merges for all. Neither was tried.

## Staggered flushes

All copies of all shards fill their buffers at one rate, and used to flush together. Now each buffer is due at a random 80 to 100% of its limits, and a writer's first at 20 to 100%. Until the limit, it waits for the node's other flushes.
In `FlushScheduleTest`, with flushes of 0.3 s, four shards of a node overlap in under 2% of the time in which any flushes, and two copies on different nodes in under 6%. Flushes are a tenth smaller.

Fixed slots per copy would exclude every overlap, but a flush that the size triggers cannot wait for its slot. The effect on refused searches has not been measured on a cluster.
