# The speed of a rebuild

2027-01-06. **Decision:** a backfill uses flush-only buffers, and analyzes each distinct word once.
[cpu-scheduler.md](cpu-scheduler.md) supersedes "Yielding to searches" and the deferred merges, and
[resource-budgets.md](resource-budgets.md) the limits on disk space.

## The problem
At 20 million listings on separate machines (`97da364`), a rebuild from home ran at 26,000 to 38,000 documents/s per region, on
index nodes that were 85 to 95% busy. A local rebuild in 4 minutes needs 83,000. In the region with the searches, the nodes of 4
cores had 0.1 idle, and 40% of the searches got 429, although the bulk CPU limit stood at its minimum.

## The roofline
**The link.** A chunk has 350 bytes per listing, so 20 million are 7.0 GB. The spare 16.5 MB/s would carry them in 425 s, and
the 14 to 15 MB/s that the pacer reached whenever CPU allowed, in about 490 s. Ten minutes need 71% of the spare.

**CPU.** Three nodes of 6 cores have about 12 to spare, which at 83,000 documents/s is 145 µs each, for everything.
The stages below are shares of a profile times the process's CPU, per backfilled listing. They include the 0.15 live puts that
come with each. The machine had a load of 50 to 90 on 32 cores, and most of the cost is cache misses. "Floor" is an estimate for
Lucene's format with warm caches.

| stage, µs | before | after | floor |
| --- | --- | --- | --- |
| Decompress and decode | 2 | 3 | 2 |
| Parse the JSON, create fields | 5 | 8 | 3 |
| Analysis, with `english` | 36 | 11 | 3 |
| Inversion and columns | 37 | 8 | 3 |
| Id and `seq_no` checks | 1 | 2 | 0 |
| Flush | 29 | 29 | 12 |
| Merges | 35 | 0 | 0 |
| Collector, kernel and the rest | 34 | 7 | 2 |
| Total | 179 | 68 | 25 |

Before, the run had 2.2 million listings and after, 1 million. A local source adds 6 µs for the scan, which reads each document
once, uncompressed, whatever the shard counts. Home spends about 11 µs per region on a document, four fifths of it to compress the
chunk. Chunks of an empty shard already needed no id lookups.

## The design
**Nothing searches a backfill's buffer, so it need not be an index.** It is the same `MemorySegment` behind the same deletion logic,
with two parts replaced. Tokens go to a log of term ids, at 4 bytes in place of 12, which the flush inverts by a counting sort.
Sources go to a temporary file. A document takes about 650 bytes of heap in place of 3,300, so a flush holds 80,000 to 190,000, and
a shard ends with 18 to 32 segments without a merge. The merge policy allows 32 per tier until the backfill ends.

**Each distinct word is analyzed once.** For the standard analyzer and 33 of the 36 languages, a word's term depends on neither case
nor neighbours. A table maps each ASCII word to its term id, and holds words of up to 12 bytes in the slot. Consecutive
buffers share it, and live writes to such fields use it too. A test compares every language with Lucene. Custom analyzers and other
scripts take the old path.

**One chunk of a shard is indexed at a time.** The others only waited for the same lock, and took the threads of other shards' tasks.

## Measurements
[`BackfillCost.java`](BackfillCost.java): one shard, 800,000 listings from compressed chunks, 0.36 standard writes per listing, a
node's JVM options. CPU is the process less the JIT compiler. The variants alternated.

| variant | µs per listing | listings/s of one shard |
| --- | --- | --- |
| Before (`97da364`) | 124, 132, 140 | 18,100, 16,500, 15,700 |
| Flush-only buffers and deferred merges | 97, 92, 86 | 15,600, 16,400, 17,500 |
| And the word cache | 65, 69, 65 | 27,200, 24,700, 26,400 |

The old code merges more as a shard grows. At 2.2 million listings, in single runs at different times, it cost 179 µs and the new
code 52, or 55 with the buffers of a node that runs four backfills. The old run had the profiler on and no huge pages.

The price is that a shard's live stream waits for whole flushes: up to 5.6 s in these runs, against 0.7. No reader waits for that
shard. Progress commits cause most such stalls, so they back off to 60 s, at random times.

## What did not work
| attempt | result |
| --- | --- |
| [A word codec for chunks](rebuild-speed-words.patch): ranks in place of repeated words | 314 bytes against 350, for half as much CPU again. On this journal's text it gained nothing, and on licence texts it lost 21%. Half of its output spells words that are new to the chunk. Only a vocabulary shared between chunks avoids that (about 230 bytes by estimate), and it needs a protocol for dictionaries. |
| Higher zstd levels | 343 bytes at level 4, 338 at 7 and 331 at 16, for 2, 2.5 and 15 times the CPU. |
| [A counting sort in two cache-sized passes](rebuild-speed-sorter.patch) | 67.5 and 61.3 µs against 65.3 and 61.2, run side by side. |
| A 128 KB output buffer in place of 8 KB | Within the noise here. `dd` took 0.4 µs of kernel time per KB at 64 KB against 1.0, so 64 KB stayed. |
| Flushes always at nice 9 | On six saturated cores, shards stood at 0 documents/s for seconds. |
| Compressing sources in the index | Not built. They are 950 of 1,300 bytes, but every hit would pay. Two generations of 13 million listings need 34 GB. |

## Yielding to searches
The limit covered only the chunk tasks. Their flushes and merges cost as much again, outside it, and mostly at normal priority. They now
take turns of 30 ms with the tasks, under the same limit. The delay signals also missed a saturated kernel and other processes, so
the limit now leaves as many cores idle as searches use, up to a fifth.

Priority alone is not enough. With six busy threads on six cores, eight threads that woke every few milliseconds had this p99 of
delay, in two rounds:

| busy threads | none | nice 9 | nice 9, slices of 100 ms | `SCHED_IDLE` |
| --- | --- | --- | --- | --- |
| ms | 0.28, 0.25 | 2.9, 2.7 | 1.6, 1.5 | 0.25, 0.14 |

`SCHED_IDLE` would be ideal, but such a thread starves on a saturated node while it holds Lucene's locks, and cannot raise its own priority again.

**A bug that this introduced:** a shard counted as serving from its last chunk on. Its live stream then waited for the last flush, that
delay lowered the limit, and the limit slowed the flush. Only exact shards of a served generation count now. It was found by reading.

**Large syncs.** One sync of a 400 MB file stalled a small file's syncs, such as a relay's, for 192, 167 and 105 ms. With a sync every
8 MB the maxima were 16, 21 and 13 ms, and every 32 MB 23, 19 and 38. Index files are now synced every 16 MB.

## The second copy
It copied the whole shard after the backfill, which delayed the cutover and loaded both nodes. Without merges, a progress commit's
segments are in the final commit too, so it now prefetches them. In a campaign on separate machines it then lacked about 50 of 190 to
250 files at the end.

## A disk that filled
In that campaign (`b863f65`), a node with 14 replicas of 200,000 listings, about 4.7 GB by estimate, filled 7.8 GB. Its emptied twin
copied 11 of them at once, and none had ended after 28 s. Each copy kept its commit on disk, and for 30 s more, while merges
replaced the files: such a shard is rewritten about once a minute. Every replica then failed together. This explanation fits the logs
and the sizes, but no listing of the disk was taken.

- A node copies two shards of an index at a time, the serving generation first, and a copy ends its lease.
- Under a reserve of free space, generations that do not serve pause. Under half of it, leases end and unfinished backfills are deleted.
  Pausing alone would leave the serving shards no room for the merges that reclaim their deleted documents.
- A large merge waits until it fits, because shards of one size merge at the same time.

## Merges of a whole shard
In a steady run at 20 million listings (`c5be548`), every replica began a merge of 4.4 GB at about the same time, two per node. For three
minutes a node used one more core, and its disk grew from 9 to 18.5 GB. Nodes with 11 GB of page cache had 40 s of search p99 at 0.5 to 1 s.
Equal shards reach Lucene's 20% of deletions together, and its limit of 5 GB was above their size.

A merge now produces at most 1 GB, or an eighth of a larger shard. A node runs one merge of 256 MB or more for every four cores, and each
replica draws its threshold from 16 to 21%. The simulation in [write-cost.md](write-cost.md) gave that limit 2.06 merges per write against 2.51,
for 11.7 segments against 10.0 and 16% deleted against 12.5%. It was not measured on a cluster when this was written. A larger segment that
exists already is still rewritten whole.

**A deadlock that a review found:** Lucene counted a merge that waited for space as running, and paused the largest one, which held the
reservation. The scheduler now has as many threads as merges, so it pauses none.

## The catch-up's scan
Home seeked the source of each changed document that followed an unchanged one. The sources have no block cache, so a seek reads a block in
every level. It now steps over up to 24 documents. That gain was not measured. A log node also waits up to 500 ms for a request's mark,
where the logs showed refusals.

## Left
- With more than four backfills on a node the buffers shrink, and merges return. Running four at a time would avoid that.
- A new shard's placement ignores where its hashes are in the old generation, so two thirds of a local rebuild cross the network.
- Peer copies are outside the CPU limit.
- Under faults at home, the region 250 ms away averaged only about 5 MB/s. The pacer regains its rate slowly at that round trip.
