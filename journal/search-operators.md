# Text operators, combined postings and facets in one pass

At hundreds of millions of listings, the work per document dominates a search, and a third of that is facets. A prototype without
writes was 5 times as fast as 0.5.0 on `facets`, and 2.5 times on `text_and`. The trial built its ideas into the executor, with a gate:
3.3 and 1.8 times on 80 million listings, and writes at most a fifth more expensive.

**The gate failed: `facets` became 2.4 times as fast, and `text_and` 1.25 times,** on 40 million and without writes. The mix became
1.5 times as fast. The operators stay, since the mix still gains 1.25 under two changes per search. [Under ten times
as many](#under-writes), only the facets gain, and scored text is a tenth slower.

## Method

[run.sh](search-operators/run.sh) builds *reduced* shards: one segment of 20 million listings, 3% deleted, with only the words of a sample
of 3,000 searches, and no sources. A search is timed in thread CPU from parsing to encoding, as one of five nodes, without fetching or
caches. Only two shards fitted the disk, and a load of four on another machine exceeded its time limit, so **80 million were never run**.

The machine was overloaded, and one pass could take twice as long as the next. So both versions ran at once, pinned to one core, and
alternated every 100 searches; a figure is the mean over the searches of the median of 3 to 5 passes. Use the ratios, to about 0.05.
Counts, buckets and the first four hits equalled those of 2679589d in every run. The new version includes the other changes since then,
which explain the gain of `browse`.

## Results

| times as fast as 2679589d, without writes | mix | facets | text_and | text_or | function_score | text_sorted | geo | browse |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 shards of 20 million, µs before | 603 | 1,808 | 332 | 850 | 652 | 526 | 370 | 238 |
| The same, ratio | 1.48 | 2.38 | 1.25 | 1.55 | 1.20 | 1.26 | 1.12 | 1.18 |
| 20 million: facets from one read of the words | 1.05 | 1.21 | 0.99 | 1.04 | 0.97 | 0.99 | 0.93 | 1.16 |
| And counting apart from ranking | 1.09 | 1.40 | 1.01 | 0.97 | 1.03 | 1.01 | 1.01 | 1.15 |
| And combined postings | 1.12 | 1.46 | 1.04 | 1.09 | 0.93 | 1.05 | 0.99 | 1.16 |
| And rows beside the postings | 1.39 | 2.06 | 1.20 | 1.48 | 1.16 | 1.35 | 1.00 | 1.15 |
| 5 million, everything | 1.22 | 1.55 | 1.09 | 1.27 | 1.07 | 1.24 | 1.01 | 1.24 |
| 2 shards of 100,000 | 1.02 | 1.03 | 0.98 | 0.99 | 0.98 | 0.99 | 0.96 | 1.21 |

The step without rows is understated, because its planner still assumed them. These runs precede the last change of the refresh rule.

Other shapes on 20 million gained 1.48 (one field), 1.10 (`most_fields`), 1.25 (a tie breaker), 1.47 (no boost), 1.12 (optional text)
and 1.78 (exact counts, and a metric below a facet). The twelve [filter requests](planner/filter-requests.jsonl) on 2 million under
writes were within 0.95 to 1.06.

### Under writes

A complete shard of 2 million took its share of 30,000 writes/s and 100,000 increments/s, in one run, with combined postings forced on.
A write and its increments cost 178 µs before and 181 after, with flushes, merges and garbage collection. No large segment was merged in
those 100 s, so the cost of building the postings again is not in that figure. All 100,000 searches, one tick behind, had equal results.
They gained nothing, and the paths grew from 188 to 491 bytes per listing. So only segments from 4 million documents get combined
postings. Without them, `facets` gained 1.25 there.

The reduced shard of 20 million took deletions, which change the rows as prices do. A node with 10,000 searches/s has about 2 changes per
search in such a segment, but the sample repeats its words more often than real traffic does.

| times as fast, with deletions | mix | facets | text_and | text_or | function_score | text_sorted |
| --- | --- | --- | --- | --- | --- | --- |
| 21 per search, first refresh rule | 1.00 | 1.59 | 0.89 | 0.88 | 0.86 | 0.99 |
| 21 per search, second rule | 1.02 | 1.62 | 0.91 | 0.92 | 0.89 | 0.99 |
| 2.1 per search, second rule | 1.25 | 1.99 | 1.08 | 1.16 | 1.05 | 1.22 |

The first rule refreshed a list once its missed reads had paid for that, although the next search needed another refresh. And the planner
let a term lead as if its rows were current. Now a list counts only the savings beyond its upkeep, and the planner includes the refresh.
**Scored text is still about a tenth slower at 21 per search.** The cause was not profiled. A likely one is that counting a term's live
documents after deletions reads its list in the files, which the tree then finds in the processor's cache.

## Design

- **Derived, not stored.** `CombinedTerms` is an access path, per set of fields and per band of frequency, so there is no new format,
  and the credits and the budget decide. It needs no verification of blocks.
- **No write touches it.** Updating the rows beside 24 lists would need the document analyzed again. Instead `PostingRows` holds one
  version of the first column, and searches advance it from a bounded `ChangeLog`. Other ticks read the table.
- **Whole words, not 4-byte codes.** Every row condition and counter works on them unchanged, and no range has inexact edges.
- **The tree of terms stays,** for small segments, older formats, terms with a bitmap, tie breakers and optional text. So no operator could
  be deleted.

## Why the gate failed

On this machine the prototype took 50 µs for `text_and` and 140 for `facets` at 20 million, where the product takes about 130 and 370.
A random cache line costs 10 ns even in a batch, and a sequential one 2.3.

- Half of the `text_and` searches are led by a term with under 5,000 postings. They take 50 to 110 µs in either version, mostly for
  parsing, dictionaries, opening and single cache misses, which the prototype lacks. The slowest tenth gained 1.5 to 1.6.
- The slowest eighth of `facets` gained 3.3, and the faster half 1.0 to 1.4. The product filters, compresses and counts in separate passes
  over 8-byte words, at 1.6 ns per row, and a facet of 5,000 terms costs about 50 µs to drain and export.

## What did not help

| attempt | result |
| --- | --- |
| Combining a rare lead's lists during the search | 42% of such a search, and slower than the tree. Rare terms are combined only beside frequent ones. |
| A fifth band, so that no term is rare | `text_and` 1.28 instead of 1.16, for most of a segment's postings in memory |
| A plain coarse bitmap with ranks as the filter | About 6% false positives, each with two cache misses. Replaced by a Bloom filter, together with other changes. |
| Testing the rows before the probes of an AND | No gain, and one search 1.5 times slower |
| Combined postings for optional text, and per field below `most_fields` or a tie breaker | No gain. An optional clause on dense batches was up to twice as slow. |
| Keeping the words of every filtered batch for later steps | Up to 1.5 times slower on table scans, whose words are cached anyway |
| Counting few codes in the bytes of a vector accumulator | A third of a category's facets, probably because the vector became an object. One pass per code takes 0.05 ns per word. |
| The same in a scalar long | 0.4 ns per word, as a plain histogram |

None of these won a trade-off, so none is kept as a patch.

## Open

- A build merges whole lists on the heap, for up to 2 bytes per document of the segment, outside any memory account.
- A band is built for all its terms. Choosing terms by their searches would save most of the memory.
- A query with a term that one document in 16 has stays on the tree.
- Rows in doc id order are still 11 to 14% of `text_or` and `function_score`, for terms without rows beside them.
