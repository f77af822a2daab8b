# Searching recent documents from memory

2027-01-06. **Decision:** recent documents are searched in an append-only memory segment, which is flushed at 64 MB or after 10 s.

## The problem
A copy cost 320-375 µs of CPU per write on separate machines, which left no margin against other tenants
([first-cluster-runs.md](first-cluster-runs.md)). Four fifths went to the flush at each tick and to merging its output. A
segment of a few hundred documents has about one posting per term, so Lucene's cost per term is paid per posting, and again
at each merge level. The flush was also on each shard's serial path, and limited a shard to 3,000 writes/s.

## The roofline
With Lucene's format, a write that is not a delete costs at least one analysis, one flush and the merges: the 145 µs of
bulk indexing a listing. Deletes (15%) cost a lookup, and a listing that is written again before the flush is flushed
once. That gives about 100 µs per write, whatever the tick. Only not indexing a price change could go lower.

## Options
| option | verdict |
| --- | --- |
| Longer ticks | They spend lag, which is the product. |
| `NRTCachingDirectory` | 7%: the cost is the codec, not the files. |
| A second `IndexWriter` in memory | It still flushes at each tick. |
| Lucene's `MemoryIndex` | It holds one document. |
| **An append-only segment that readers share with its writer** (chosen) | A tick notes array lengths. |

## The design
- Each term has a linked list of occurrences in one `int[]`. Links point forward and are written once, so a reader stops at
  the first link past its own length, whether or not it sees that write. It needs no lock and no fence. Backward links
  would save the writer a store, but their head changes, and a reader would have to synchronize on it.
- Terms are sorted only for a prefix, range or facet, and then only those that are new since the last sort.
- Deletions are bit sets over the disk segments, copied at each tick. The `IndexWriter` gets them at the next flush.
- At 64 MB or after 10 s, a background thread passes the segment to `addIndexes`, in index order and without its deleted
  documents. Each document is analysed once. Deletions that arrive meanwhile are looked up again in the new segments.
- Any held tick must be committable, also one between two flushes. The commit stores the unflushed documents as records,
  and opening it indexes them again. Flushing at each commit would have tied the flush to a tick that the writer has passed.
- A backfill at first still wrote to the `IndexWriter`, so there were two indexing paths, and replicas had to agree.
  `MemorySegmentTest` compares every term, position, norm, doc value and point with Lucene's own segment.

## Measurements
One shard of 2.5 million listings, 375 standard writes per tick, a commit every 50 ticks, 1,200 ticks after 600 of
warm-up, at four times real speed where the variant could. CPU is the whole process less the generator and the JIT
compiler, on five reserved cores of a busy machine. The variants ran alternately; the machine's speed drifted by a third.

| variant | CPU µs per write | of that, the apply thread | apply and open, p50 ms | p99 ms | segments |
| --- | --- | --- | --- | --- | --- |
| A flush at each tick (`dc10eaa`) | 219, 197, 160 | 115, 110, 86 | 44, 42, 31 | 67, 74, 56 | 26 |
| Memory segment | 159, 98, 82 | 63, 40, 32 | 23, 14, 12 | 38, 29, 23 | 20 |
| Also batched lookups and a counting sort | 122, 84, 107 | 42, 27, 34 | 16, 9, 12 | 27, 20, 25 | 20 |

The last step lost one of three rounds. Run at the same time as its predecessor, it cost 152 against 166 µs, and 47
against 64 on the apply thread. In the profile, batching took term lookups from 17% of the samples to 9%, and the counting
sort took the flush's postings from 9% to 3%. Merges are now the largest part, at about 40%.

## Wrong guesses
- **"A hash lookup is 50 ns."** It was 340: three dependent cache misses, on a machine whose L3 is shared. Taking each miss
  for a whole batch of tokens in its own loop lets the processor overlap them.
- **"Those are TLB misses."** `-XX:+UseTransparentHugePages` gave 216 µs against 205.
- **"A reader without deletions is the simplest input for `addIndexes`."** Without live docs, the merge copies every
  doc-values term, also those of the omitted documents, and `CheckIndex` rejects the unused ordinals.

## Two bugs that a review found
- **A numeric `terms` query missed documents in memory**, all 19 in a test. Lucene promises visitors that one-dimensional
  points ascend, and `PointInSetQuery` merges its values with them. The segment visited them in order of arrival, and the
  comparison with Lucene sorted its lines before comparing. Points are now sorted on first use, only the new ones each time.
- **Held ticks kept their buffers on the heap, outside the budget.** While the read point stalls, a replica holds two ticks per
  level. By estimate, seven minutes leave 13 with a buffer of their own, or over half of the heap on a node whose buffers are
  limited by its budget. Beyond four open readers the buffer now shrinks in proportion: with 26, from 133 documents to 18 in a
  test. It costs more flushes during such a stall. No heap was measured on a cluster.

## Not built: price changes in place
They are half of the writes and are indexed whole. Patching the price, `_seq_no` and source over a disk segment would save
about 50 µs per write. But `_seq_no` is the last key of the index sort, which makes ties break alike on every replica, and
the search cache relies on immutable segments. Both would need another design, and searches are most of the cores.

## At first not built: memory segments for a backfill
In a profile of a bulk load, `IndexWriter` spends 45% on inversion, 18% on flushes and 10% on merges, and the memory segment
inverts about three times faster. But it needs 2.5 times the heap per document, and a backfill fills one buffer per thread,
so its flushes would be of about 7,000 documents and add merges. The estimated net gain is a fifth. Live records would
also have to delete from buffers that other threads are filling or flushing. [write-cost.md](write-cost.md) later used one
buffer per shard, which avoids both, and measured a gain of a third.
