# Choosing among postings, rows and their copies

2027-01-09. **Decision:** every source of rows is an ordinary matcher with ascending doc ids, and the cheapest one leads, per segment.
**The target of 0.9 ms per marketplace search at 20 million listings is almost certainly missed.** That size was not measured here, but one shard of 3 million already costs about half of the target or more.
[large-shard-costs.md](large-shard-costs.md) has later changes, and figures for 6.7 million.

## The design

| part | what it does |
| --- | --- |
| `RowMatcher` | Intersecting two of them joins their clauses, also across nested queries and the sort's competitive filter. `RowFilter` then reads each word once, and tests it with vectors. |
| `RowSource` | The table, postings, Lucene's points, or slices of a copy. A streamed source costs only the share that the search needs; `SortedSlices` pays for all its matches first. A missing copy receives the credit that it would have earned. |
| Counting | A query of only row clauses counts bits, without doc ids. Ranking then starts again, and reads only competitive rows. |
| `KeyBands` | A sort by a field reads disjoint value ranges, the best first, as ordinary range filters. Once they cost half as much as the other lead, one run reads the rest. |
| `RowBatch` | Sorts, functions and aggregations read the words of a copy's matches from that copy. |
| `post_filter` | It tests the batches of the aggregations' pass, which replaces a second pass. |

[shard-storage.md](shard-storage.md) planned one run per key or batch. That would have ended the ascending order on which aggregations rely, to save a merge of few survivors.
The constants in `Costs` are estimates from earlier entries. Only one was varied, see below.

## Method

[run.sh](planner/run.sh) times whole searches, from parsing to serializing, without the response cache. The shard takes its share of 30,000 standard writes a second, and readers are one tick behind.
[compare.sh](planner/compare.sh) runs 0.3.0 and the current code at the same time. All figures are CPU µs per search, on one shard of 3 million listings.

## The mix

Three passes of one simultaneous run on the busy development machine, with 22 segments in 0.3.0 and 9 now. Only the current code had counters and a sampling profiler.
**It is 1.3 to 1.6 times cheaper, where the target needs 4.** Other runs of it there took 570 to 960 µs. On a quiet machine, an earlier commit was *slower* than 0.3.0 at 2 million listings, 461 to 466 against 354 to 422, so even that gain needs confirming.

| class | 0.3.0 | now |
| --- | --- | --- |
| **mix** | 747, 572, 612 | 466, 386, 456 |
| `browse` | 698, 610, 655 | 383, 332, 389 |
| `facets` | 1490, 1206, 1249 | 863, 670, 838 |
| `function_score` | 877, 647, 701 | 610, 487, 558 |
| `geo` | 523, 400, 460 | 297, 252, 316 |
| `text_and` | 517, 336, 370 | 303, 251, 303 |
| `text_or` | 831, 646, 690 | 599, 506, 584 |
| `text_sorted` | 553, 409, 438 | 361, 316, 369 |

## Each change by itself

Temporary switches ran each of 20,000 searches once in every variant, in one process. The machine was busy and a profiler was attached, so only the differences count.

| variant | mix | largest changes |
| --- | --- | --- |
| Everything | 933 | |
| Without copies as sources | 1,202 | browse 723 to 1,888; geo 604 to 1,110; facets 1,648 to 1,960 |
| Keywords always tested in rows, never probed in postings | 952 | `or` and `function_score`, 4% each |
| Without key bands, and without function bounds per block | 934 | browse 723 to 728; `function_score` 1,201 to 1,202 |
| Twice the estimated cost of postings as the lead | 939 | |

Key bands stay, because a band's size does not grow with the segment; their gain on segments of 8 million is not measured. The shared pass for `post_filter`, counting by bits, `RowBatch` and pruning between functions were not measured alone.

## Other requests

Medians of three runs on a dedicated machine without AVX-512, before the radix sort. Runs differ by up to 30%. The shard refuses three of the [review requests](review-requests.jsonl), which the gateway composes.

| request | 0.3.0 | now | request | 0.3.0 | now |
| --- | --- | --- | --- | --- | --- |
| `phrase_boost` | 9,662 | 2,340 | `seller_page` | 144 | 133 |
| `similar_listings` | 21,366 | 6,654 | `brand_sellers` | 7,511 | 7,398 |
| `query_syntax` | 9,149 | 3,897 | `map_viewport` | 841 | 840 |
| `followed_feed` | 1,088 | 634 | `highlight` | 1,212 | 1,226 |
| `phrase_prefix` | 2,152 | 1,497 | **`shuffled_feed`** | 442 | 467 |
| `fuzzy_text` | 8,982 | 6,664 | **`price_trend`** | 2,133 | 2,278 |
| `autocomplete` | 770 | 622 | **`price_guide`** | 382 | 429 |
| `saved_search_count` | 828 | 682 | **`nearby_ranking`** | 4,262 | 4,860 |
| `prefix_categories` | 1,228 | 1,063 | | | |

`nearby_ranking` was slower in all three runs, and the other three in two. Of twelve [requests with only filters and sorts](planner/filter-requests.jsonl), three are 18 to 41% faster and four are equal.
Five are slower: `only_price` 634 to 1,855, `optional_text` 1,204 to 1,893, `all_oldest` 285 to 430, `exists` 1,180 to 1,384 and `all_nearest` 870 to 965.

## The roofline, and the cause of the miss

A search of the mix reads 4,000 rows at random and scans 7,000, which takes **about 50 µs** at 12 and 0.5 ns each. Its lists add about 5 µs, by [mapped-postings.md](mapped-postings.md#roofline).
Without any segment, a search took 34 to 40 µs. So it is at five times its roofline or more.

No part dominates. With 11 segments, the samples were: row tests 12%, other matching 18%, opening matchers 13%, scoring and ranking 12%, planning with its statistics 9%, fetching 10% and parsing 10%.
Lookups, statistics and the first cache misses of each list and slice are paid per segment. The prototype that set the target had one segment, precomputed statistics, and no verification.

Next, in this order:

1. One or two shards per node instead of six, which divides the segments. It needs no code, and is not measured.
2. A column for an updated field of the memory segment. Its doc values are about a fifth of `only_price`.
3. Looking up the hits' updates and sources together, so that their cache misses overlap.

## What failed, and wrong guesses

- **"Rows are always cheaper than a keyword's postings."** For sparse candidates a probe is cheaper than a cache miss.
- **Splitting a sparse batch into blocks with their own function bounds** gained nothing, and was removed. A batch whose bound is too low is still skipped, and a falling bound opens the matcher again.
- **`Arrays.sort` for a copy's matches** was the suspected cause of `only_price`. With a radix sort and `UseAVX=2`, that request took 0.87 times the mean of its file instead of 1.66, but on another machine.
- **Loading 20 million listings failed twice.** The harness first ran out of 12 GB of heap in both versions, probably because one thread closed all snapshots. It now closes them at once. The second load was stopped after six minutes, so that part of `compare.sh` has never completed.

## Tests

`ShardEquivalenceTest` compares three replicas, with all, no and random paths, with a plain Lucene index. It runs two seeds in about 32 s, and `-DseedCount` runs more. It found
[445](bugs/445-boolean-copy-keyed-by-cell.md), and cannot find races such as [446](bugs/446-clauses-from-two-row-layouts.md). The reference shares the sort comparators, the aggregators and the hit rendering with the product.
