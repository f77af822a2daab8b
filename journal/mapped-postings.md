# Postings that are searched from mapped files

2027-01-09. **Decision:** one list per term and field, of 16-bit doc ids behind a bucket directory, with a hashed dictionary. The same
bytes serve the batch executor, Lucene's cursors and merges. The format is in the package `index.postings`.
[text-executor.md](text-executor.md) has what changed in the product: the dictionary, the verification and the live frequencies. The experiments below run at commit `e793b852`.
[shard-storage.md](shard-storage.md) has the rest of the shard.

## The problem

0.3.0 stores 250 bytes of text postings per listing, and searches a cached copy of 545 more, which it fills after each flush, merge and restart.
A cached doc id shares 31 bits with its impact. A throwaway prototype was four times faster, but took 9 to 12 bytes of heap per posting, and a listing has about 80 postings.

## The format

| part | layout |
| --- | --- |
| Directory | A bucket is a range of doc ids, a power of two that holds 8 to 16 of the term's postings on average. The directory has each bucket's first index. |
| Doc ids | Their low 16 bits. A term in over 1/16 of the documents has a bitmap instead, and one in under 1/32,768 has 32 bits. |
| Impacts | The frequency and the norm, bit-packed at one width per list. A keyword takes no bits. |
| Blocks | 8 bytes per 64 postings: the highest frequency, the lowest norm, and the offset and width of their positions |
| Positions | Bit-packed, in a file of their own |
| Dictionary | Sorted entries with ordinals, the offset of every 16th, and a hash table. After 16 collisions, a lookup is a binary search. |

A probe reads the directory and compares one vector. It has no cursor, so doc ids may come in any order, as those of an ordered copy do.
Offsets are longs, and a reader keeps only the field headers on the heap. A writer takes 1.1 bytes of heap and 8 of native memory per document, and 6 and 16 per term.

## Method

[run.sh](mapped-postings/run.sh) runs everything. The sample is 4,000 searches of the marketplace mix: text by score or by date, with their filters and functions, which are 60% of that mix.
The corpus is one segment with 11% deleted documents, and has lists for the sampled words. [TextExecutor](mapped-postings/experiment/TextExecutor.java) exists only for this experiment.
It filters by 8-byte rows on the heap, and has the live frequencies precomputed. It does not parse or fetch; a whole search of 0.3.0 on 2,000 listings takes 26 to 31 µs.

Before it is timed, each variant must return the counts, hits and score bits of an exhaustive reference, for all 4,000 searches. At 4 million listings, the reference's counts and hits also equal those of 0.3.0.

The figures are from a dedicated virtual machine with five JVMs at a time, in shuffled order. **Runs of one variant differ by up to 50%, so differences under 15% mean nothing.**

## Searches

CPU µs per search, in three runs. Each row changes one thing in the chosen format.

| variant | 4 million | 20 million | bytes per doc id |
| --- | --- | --- | --- |
| 0.3.0, in 21 and 92 segments | 317, 331, 318 | 1,499, 1,420, 1,186 | |
| **Chosen, from the file** | **166, 120, 115** | **426, 406, 486** | 2.36 |
| Roofline | 70 | 210 | |
| One combined list for both fields, and the title's list first | 106, 103, 99 | 387, 302, 298 | |
| ... without the title's list | 175, 141, 158 | 697, 516, 557 | |
| Ranking in doubling windows of doc ids, not list by list | 135, 127, 186 | 436, 424, 527 | |
| Without block maxima | 145, 114, 124 | 447, 423, 405 | |
| Probes without the Vector API | 209, 166, 175 | 764, 729, 1,001 | |
| With `-XX:UseAVX=2` | 120, 117, 124 | 444, 425, 438 | |
| With a CRC32C of each whole list in each search | 190, 134, 199 | 494, 454, 642 | |
| Anonymous memory, 4 kB pages | 123, 120, 123 | 449, 403, 386 | |
| Anonymous memory, 2 MB pages | 123, 119, 170 | 463, 371, 503 | |
| ... doc ids in heap arrays | 112, 104, 151 | 351, 345, 343 | 2.36 |
| ... unpacked, 32 bits | 115, 114, 114 | 411, 385, 370 | 4.73 |
| ... no bitmaps | 118, 116, 156 | 436, 387, 579 | 2.36 |
| ... bitmaps from 1/64 of the documents | 134, 123, 167 | 434, 391, 395 | 4.31 |
| ... bitmaps from 1/256 | 154, 138, 154 | 463, 451, 584 | |

| other fields | lists per field | combined |
| --- | --- | --- |
| The description alone, 4 million | 116, 116, 106 | 176, 153, 149 |
| The description alone, 20 million | 448, 338, 376 | 522, 497, 583 |
| The same text in four fields, 4 million | 214, 236, 171 | 134, 106, 163 |

In the median runs at 20 million, `and` fell from 975 to 218 µs, `or` from 1,882 to 739, `function_score` from 1,811 to 464, and text by date from 1,077 to 405.
That factor of 3.3 includes the rows, the single segment and the statistics. The format's own gain is that it needs no cache.

- **Combined lists are faster for several fields**: by 14 to 29% for two, and 37% for four. They are 32 to 39% slower for one field.
  We still chose lists per field. A mapping does not say which fields are searched together, and phrases and merges read one field. As a second copy, combined lists would take about 300 bytes per listing.
  They would save about 75 µs on the mix at 20 million, so they remain an option for an access path under the memory budget.
- **The short field first** saves 35 to 46% on combined lists. Lists per field get it without a second copy. Rank the lists by descending maximum score, and bound a document by the *later* lists only; see `rankList`.
- **Block maxima** show no gain. They stay, because they take 2 bytes of an entry that positions need anyway.
- **Bitmaps** gain no time here, since the mix omits the 100 most frequent words. They are used about where they become smaller.
- **Bit-packed gaps** take 1.33 bytes per doc id, and allow only ascending probes, which rules them out. Their timing is unsettled: see below.
- **Heap arrays** are 10 to 25% faster than a `MemorySegment`, but do not fit the heap. **Page size** makes no measurable difference.
- **Verification is a new cost**, of 50 to 70 µs at 20 million. The cache was verified once, but a file's block is verified again after 10 ms.

### Roofline

At 20 million, a search has 634 kB in its lists. It decodes 25,300 doc ids, makes 21,600 probes, and reads 1,900 impacts and 14,400 rows.
With the rates in [batch-executor.md](batch-executor.md), reading the lists once takes 35 µs, and the rows 173. So the search is at twice its roofline.
On the development machine, probes had about 45% of the samples and rows 30%. A probe took 2.1 ns from the processor's cache, and about 7 in a search.

## Writes, size and Lucene's cursors

[WriteExperiment](mapped-postings/experiment/WriteExperiment.java) indexes all words of 1.5 million listings, with positions, through an `IndexWriter` and the product's `MergedFields`. Both formats returned the same hits and scores.

| | Lucene104 | chosen |
| --- | --- | --- |
| Bytes per document: lists, positions, dictionary | 139, 82, 2 | 246, 78, 10 |
| Flush of 25,000, without analysis, µs per document | 15.4, 15.9, 14.5 | 12.3, 12.2, 11.2 |
| Merge to 250,000 | 10.5, 10.7, 9.4 | 10.1, 10.3, 9.8 |
| Merge to 1.5 million | 6.7, 7.4, 7.4 | 6.8, 6.6, 7.1 |
| `seekExact`, µs | 1.28, 1.69, 1.09 | 0.35, 0.30, 0.42 |
| `seekCeil`, which is the lookup without a hash table | 1.00, 1.72, 1.02 | 2.43, 2.04, 2.13 |
| Lucene's phrase of two words, the most frequent included | 2,317, 2,465, 2,261 | 3,190, 3,336, 3,307 |
| Lucene's conjunction | 480, 434, 525 | 832, 1,192, 868 |
| Lucene's disjunction | 508, 539, 490 | 1,092, 1,757, 1,210 |
| Lucene's fuzzy expansion | 1,642, 1,856, 1,730 | 4,012, 3,903, 3,686 |

With deleted documents, text takes **about 370 bytes per listing instead of 800**. Uncompressed sources take 900, so 1.2 kB needs them compressed.
If only the 35% of writes that change text are indexed, a flush and three merges take about 13 µs per write, by arithmetic. Lucene's own queries become 1.4 to 2.4 times slower.

## Live document frequencies

[StatisticsExperiment](mapped-postings/experiment/StatisticsExperiment.java) checks at every tick that these agree. It has 20 million listings, 10,500 deleted versions and 6,200 scored searches per second.

| method | µs per search | µs per deletion | cores |
| --- | --- | --- | --- |
| Count against the live bits, without reuse within a tick | 439, 444, 425 | 0 | 2.7 |
| Keep each term's count, and probe the doc ids deleted since | 103, 103, 94 | 0 | 0.64 |
| **A counter per term; analyze the deleted source again** | 1.1, 1.1, 1.0 | 32, 31, 26 | 0.33 |
| The counters alone: the lower bound for a forward index, which was not built | the same | 1.5, 1.4, 1.2 | 0.02 |

A ring of undo entries gives a reader the count of its own tick. A reader older than the ring must count.
The analysis used Lucene's `StandardAnalyzer` and a heap vocabulary, and excludes reading the source. It adds about 11 µs to the mean write.
If writes cannot afford that, use the second method, which needs no analysis. With a twentieth of the deletions, as on one node of the customer's index, it took 24, 25 and 22 µs per search.
The sample repeats its 4,000 searches, which favors that method.

## What failed, and wrong guesses

- **Combined lists were expected to gain under 15%.** The first runs on the development machine agreed, with 5 and 14%. The final ones did not.
- **Bit-packed gaps took 466 to 772 µs and 2,005 to 2,546 in the final runs, which we discard.** Single runs on the busy development machine had put them only 15 to 50% above the chosen format.
  They use `SPECIES_512`, as does the prototype, which also took about four times its earlier cost there. Since `UseAVX=2` changed nothing, that machine probably lacks AVX-512; we did not check.
  So there is no valid comparison with the prototype either. The format uses only `SPECIES_PREFERRED`.
- **Three changes to the probe** gained nothing beyond noise: a loop that touches each bucket first, one unbounded segment with raw addresses, and moving the test for long buckets out of the loop.
- **An exponential search in `seekCeil`** left fuzzy expansion at 2.3 times Lucene's cost, from 3.6 on a smaller index.
- [live-statistics.md](live-statistics.md) rejected analyzing deleted documents. Beside the new search, counting would double the cost.

## Limits

Not measured: 40 million listings, merges above 1.5 million, searches over many segments, real text, files that are not in the page cache, and the Vector API before the optimizing compiler has run.
Buckets are sized for vectors of 64 bytes, and a longer bucket than the vector takes a binary search. Try smaller buckets on AVX2 and ARM before the format is released.
