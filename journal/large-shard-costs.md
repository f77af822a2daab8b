# Rows, sorts, facets and fixed costs on a large shard

2027-01-09. A search of 20 million listings in three shards may take 900 µs, so a shard of 6.7 million has 300. **That is not reached.**
This entry covers everything but postings, statistics and scores. It found one planning error, and otherwise many small costs.

## Method

A variant of [ShardBenchmark](planner/ShardBenchmark.java): 6.7 million listings in 6 to 10 segments, under 10,000 writes a second, as one of three shards. It counts 3,500 hits, and has no response cache.
Two processes took turns on one core, every 200 ms, with a sampling profiler, after 20,000 to 30,000 searches of warm-up. Figures are CPU µs per search.
The development machine was busy: a dependent cache miss took 230 ns, and one in a batch 20. **Only the columns of one table are comparable.**

## First pass

| class | before | after |
| --- | --- | --- |
| **mix** | 961, 813, 847 | 843, 767, 690 |
| `browse` by price | 1,059, 912, 1,019 | 587, 553, 506 |
| `browse` by date | 442, 374, 391 | 386, 370, 325 |
| `facets` of a category | 1,447, 1,316, 1,096 | 1,239, 1,212, 919 |
| `facets` of a text | 2,344, 1,738, 1,922 | 2,096, 1,719, 1,641 |
| `geo` with a category | 396, 339, 359 | 367, 349, 317 |
| `text_sorted` by price | 733, 709, 735 | 627, 613, 535 |
| `text_and` | 758, 620, 658 | 694, 607, 562 |

These changes were measured only together. The first affects only sorts by price, and the last only facets.

| change | why |
| --- | --- |
| Key bands start at the query's own range, and ranges of one field become one clause | Bands started at the lowest price, matched nothing, and used up their budget. The product of two ranges' selectivities was also wrong. |
| A gather reads through a constant `MemorySegment` | The compiler checked an arena's segment for each value. |
| Interpolation replaces binary searches of dates, slots and updated doc ids | Each level was a cache miss. |
| An ascending batch looks for an undo set's entries | Most batches have none, yet each index was tested. |
| An updated field of the memory segment gets a column, once per searched tick | It was read through doc values and update tables. |
| Ranges are counted by vectorized passes, and small keys index an array | Both went through the hash table of buckets. |

## Parsing in a row

`ParseQueue` lets a thread parse up to seven waiting searches after its own. With eight waiting, parsing takes **59 µs instead of 79**, and the mix 662, 709 and 731 instead of 677, 721 and 735.
A node without a queue gains nothing.

The response cache now remembers 16,384 recent requests instead of 512, and the aggregation cache 2,048 instead of 65,536: storing a result made a facet search's second execution slower than its first.
The searches of a copy's groups now advance together. None of these three was measured alone.

## Keeping matches across ticks

**This remains [a patch](large-shard-costs-stored-matches.patch), because it showed no gain.** Stored top hits would need a bound on the drift of scores, and a count would need every changed document tested, 7,000 for each second of age.
The patch instead stores the doc ids that a repeated search has counted in each disk segment. A repetition drops the deleted ones, and scores the others again. It excludes aggregations and filters on updated fields.

We expected 6 to 8%. Used by every other one of 60,000 searches, it took 1,124, 1,052 and 1,064 µs, against 1,114, 1,058 and 1,048 without it. That is one run after a short warm-up,
with under 3 s of one copy's peak traffic, and its hit ratio was not recorded.

## Other requests

All 29 [review](review-requests.jsonl) and [filter](planner/filter-requests.jsonl) requests that a shard executes ran beside 0.3.0, on 1.5 million listings with 3 GB of heap. Their mean is 1,901 µs against 2,833.
These are eight of the nine that [were slower](planner.md#other-requests), and two others that are not faster. `deep_page` is equal too. Means of three passes; differences under a tenth are noise.

| request | 0.3.0 | now | request | 0.3.0 | now |
| --- | --- | --- | --- | --- | --- |
| `all_oldest` | 260 | 136 | `all_nearest` | 996 | 936 |
| `exists` | 1,055 | 888 | `only_price` | 359 | 342 |
| `price_guide` | 665 | 582 | `shuffled_feed` | 669 | 681 |
| `price_trend` | 2,539 | 2,258 | `seller_page` | 320 | 327 |
| `nearby_ranking` | 3,873 | 3,514 | `brand_sellers` | 7,811 | 8,477 |

`all_oldest` put every document of its first range into the heap, so that range is now a sixteenth as large. `optional_text` took 1,559 against 895. A `should` clause with a constant score now becomes required once the others cannot compete without it.
After that, run by itself, it took 1,377 against 893, so **it is still slower.**

**`brand_sellers` depends on the heap.** With 2 GB, and before one dictionary could take half of a cache, it took 31 ms, mostly decoding the sellers' terms again. On 6.7 million listings it took 160 to 185 ms, which has not been profiled.

## The remaining distance

A search of 766 µs spent 353 in the large segment, 82 in the other disk segments, 43 in the memory segment, and 288 outside them: parsing, statistics, plans, fetching and encoding.
Nine tenths of all searches take over 230 µs. About 3,000 rows that are read at random take 60 µs, which is this machine's limit for them.

## What failed, and wrong guesses

- **"The planner's constants are wrong for a large shard."** Eleven variants ran the same 7,000 searches in one process: the costs of scans, reads and openings, of the tests after either lead, the bands' budget, and four thresholds.
  They took 647 to 663 µs, and the unchanged planner 652.
- **A code of 4 bits per document in front of the rows** was not built. In a C loop over 6.7 million documents, a row took 20 ns. Such a code took 3 ns for every 50th document and 13 for every 300th, and an eighth of the candidates would still need their row.
- **Less inlining,** for smaller code, was 7% slower, although the compiler took 40% less time. Less loop unrolling was 15% slower.
- **Sorting 64 waiting searches by their shape** gained nothing. Sorting 3,000 gained about a quarter, in a noisy run, which suggests the cost of cold code.

## Memory

The mix's paths took 0.70 to 0.99 GB for 7.3 million rows. A node with 32 GB and a heap of 8 has a budget of 6 GB, which by extrapolation holds those of 20 million listings twice, as a merge needs.
Without an access profile, on three cores that were also compiling, the builds had ended after 5,000 searches, 45 s after the process started.
