# The cost of a write on an index node

2027-01-06. **Decision:** an id filter per segment, a postings merge of our own, a radix sort of terms and an ASCII tokenizer.
[cpu-scheduler.md](cpu-scheduler.md) has the current merge policy.

## The problem
In the first side-by-side comparison an index node used 260 µs per write, which was the whole budget for twice OpenSearch's efficiency. In a profile
of one shard of 2.5 million listings, the apply thread had half of the samples, flushes a quarter and merges a quarter.
A longer run, which reached 18% deleted documents, cost 134 µs per write, of which the apply thread was 40.

A listing has about 90 tokens. A flush of 17,000 listings has far more distinct terms than fit the core's 1 MB cache, so
most of the cost was cache misses per term, not encoding. The floor of this design is about 0.85 inversions, 0.65 flushes
and 2.5 merges of a document per write.

## Changes
None changes a file format, the number of segments or the share of deleted documents.

| change | how it works |
| --- | --- |
| Id filter | A Bloom filter per segment, 1.6 bytes per document, built on the flush thread. A write seeks its id in about one terms dictionary. |
| Postings merge | `MergeCodec` decodes 128 postings at a time, maps doc ids and norms through arrays, and picks the next input without branches. A flush bypasses the merge classes. A test compares the files with Lucene's, byte for byte. |
| Term sort | A radix sort of eight-byte prefixes. The flush's postings are laid out in term order, so the writer reads them sequentially. |
| ASCII tokenizer | The standard analyzer's word boundaries for ASCII. A test compares it with Lucene on every sequence of up to five character classes, every character in every context, and random long words. |
| Backfill | It goes through the memory segment too, so there is one indexing path. |

## Measurements
The machine had a load of 70 to 240 on 32 cores, so the variants of a round ran at the same time, not alternately. Compare
within a round. All figures are CPU time in µs, and each cell lists the three rounds.

One shard of 2.5 million listings, 375 standard writes per tick, a commit every 50 ticks, 1,200 ticks. The generator and
the JIT compiler are excluded. Only 9% of the documents were deleted, so a long run merges more.

| variant | per write | of that, the apply thread |
| --- | --- | --- |
| Before | 139, 97, 97 | 50, 41, 41 |
| Id filter | 117, 91, 75 | 37, 32, 29 |
| All changes | 80, 70, 62 | 29, 31, 26 |

The last row also had a 64 KB output buffer, which was not kept (see below). In round 3 the id filter's variant wrote 29%
fewer bytes, because a merge did not end within the run, so that round overstates its gain.

Each stage alone on one thread, per document. The changes are cumulative.

| variant | parse and invert | flush of 17,000 | merge of 8 flushes | merge of 4 of those |
| --- | --- | --- | --- | --- |
| Before | 32, 35, 38 | 33, 37, 40 | 21, 28, 30 | 16, 20, 19 |
| Postings merge | 30, 35, 42 | **26, 32, 39** | **16, 22, 22** | **15, 20, 14** |
| Term sort | 34, 36, 38 | **22, 24, 26** | 17, 22, 25 | 13, 20, 18 |
| ASCII tokenizer | **27, 33, 37** | 21, 24, 28 | 19, 22, 24 | 16, 19, 14 |

The ASCII tokenizer's gain, about 4 µs, is near the noise. In profiles, reading tokens fell from a third of the inversion
to a fifth. The postings merge gains a quarter on small segments and little on large ones.

A backfill with the `english` analyzer: three threads, two shards, 32 MB buffers. Round 1 had 800,000 listings and the
others 400,000. In those, only the memory segment's variant reached a merge, which is included in its cost.

| variant | per document | documents/s on the loaded machine |
| --- | --- | --- |
| `IndexWriter` | 191, 203, 162 | 5,300, 5,800, 15,700 |
| Memory segment | 124, 142, 116 | 3,900, 7,300, 20,300 |

The price: one thread at a time inverts a shard's documents, at about 50 µs each. A node needs two or more shards to use
six cores. Flushes now run outside the CPU account of `BulkExecutor`, as merges already did. The effect on a rebuild on
separate machines has not been measured.

## The merge policy stays
(At 20 million listings it did change: see [rebuild-speed.md](rebuild-speed.md).)

A simulation ran the real `TieredMergePolicy` on 15 million standard writes to 2.5 million listings, with flushes of 17,000.

| policy | documents merged per write | mean segments | mean deleted |
| --- | --- | --- | --- |
| **8 per tier, 20% deleted allowed** (kept) | 2.51 | 10.0 | 12.5% |
| 10 per tier | 2.52 | 11.2 | 11.3% |
| Segments of at most 1 GB | 2.06 | 11.7 | 16.0% |
| 25% allowed | 2.06 | 12.3 | 16.3% |
| 33% allowed | 1.69 | 13.5 | 20.9% |
| Another policy: 8 of like size, else the most deleted | 1.92 | 11.2 | 15.4% |

Every saving is paid for with deleted documents or segments, which searches read. Half a merge is 9 µs per write. Shards of
1.25 and 5 million listings gave the same picture.

## Wrong guesses, and what is left
- **"Write amplification is the problem."** It is 2.5, and no policy was much better at equal cost to searches.
- **"The heap in Lucene's merge is half of its cost."** The samples there were partly the cache misses of the doc map.
- **An output buffer of 64 KB** in place of 8 KB: 22 against 24 µs for a flush in one round, 29 against 28 in the next.
- **The simulation has 10 segments, and the real runs had 26 to 36.** Those started from the 20 segments of a bulk load, and
  their merges lagged on the loaded machine. The 4 MB floor, which dates from a flush per tick, may add a tier. Not examined.
- Not tried: a larger buffer, which searches read without early termination; reusing the tokens of a price change's old
  version; hash bits in the slots of `TermTable` (5 µs go to comparing terms); a cache of stems (a third of inverting
  `english` text is its analyzer). `VerifyingInput` was about 1% of the samples in merges.
