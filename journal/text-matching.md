# Text searches on a shard of 6.7 million listings

2027-01-09. **Decision:** the executor of [text-executor.md](text-executor.md) stays, with vectorized unions, lazy verification of list directories, and no filters opened in segments without a text match.
**The marketplace mix became 8 to 13% cheaper. The goal of 300 µs per shard is missed:** it takes 550 to 700 on the busy development machine.

## Method

[ShardBenchmark](planner/ShardBenchmark.java) ran with `-DlistingCount=6700000 -DindexShardCount=3 -DwritesPerTick=50 -DwarmUpSeconds=170 -DpassCount=8`. As one of three shards, it counts about 3,500 hits.
Its writes are a tenth of the peak's, since one thread runs about a tenth of the searches. One segment had 94% of the listings, and about eight had the rest.
The variants of a run were simultaneous JVMs, and differed only in the changes below. Searches without text differ by up to 8% between them, which is the noise.

## Each step

CPU µs per search of the mix. Each row includes those above it. The changes within a row were not timed apart.

| step | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Before | 636 | 771 | 764 |
| 1. `DocIdUnion` merges lists with vectors, in windows of any width; doc ids are decoded with vectors; `EagerMatches`; `cross_fields` counts live documents only when it scores | 612 | 693 | 718 |
| 2. Only the directory entries that are read are verified; `Prefetcher`; live frequencies probe more and count less; functions drop candidates before the next column is read; no small first batch for few matches | 545 | 644 | 701 |
| 3. A hash table before probes; `minimum_should_match` of all but one clause as two conjunctions | 554 | 688 | 702 |

Only the second half of step 3 was kept. A fourth run compared that result with the start:

| searches | before | after |
| --- | --- | --- |
| **Mix** | 787 | 697 |
| `text_and` | 623 | 521 |
| `text_or` | 1,057 | 903 |
| `function_score` | 1,012 | 883 |
| `text_sorted` | 644 | 555 |
| `facets` | 1,412 | 1,320 |
| All but one of three or four words: `best_fields`; `cross_fields` | 1,078; 1,137 | 803; 866 |
| Without text | 559 | 553 |

The 17 [review requests](review-requests.jsonl) that a shard accepts took 0.63 to 1.03 times their former cost, without writes. The two above 1, `seller_page` and `brand_sellers`, are within the noise.
On 4,500 of them, the hits' sort keys and the counts up to 3,000 had the same checksum before and after.

## The roofline, and the distance from the prototype

The prototype that set the target took 90 µs at this size, and 130 beside run 3. It neither parses nor fetches. Counters from before the changes show that **we do twice its work, in five to six times its time**:

| per search of the mix | prototype | product |
| --- | --- | --- |
| Postings decoded | 5,600 | 10,900 |
| Probes of lists | 3,800 | 6,900 |
| Rows read at random | 3,500 | 6,900 |

On this machine, a dependent read took 480 ns in a mapped file of 1 GB, 300 on huge pages, and 130 within only 4 MB. Independent reads took 10 to 27 ns, and 16 kB at a random offset 2.8 µs.
With 4 to 6 ns per probe and 0.25 per decoded posting, the product's work has a roofline of 100 to 230 µs. Run 1's profile, in µs, has what the prototype does not do at all:

| part | before | after step 3 |
| --- | --- | --- |
| Listing matches, with the tests of rows | 182 | 133 |
| Parsing, and fetching hits | 98 | 90 |
| Live frequencies | 56 | 45 |
| Term lookups | 35 | 33 |
| Verifying blocks, with their first cache misses | 27 | 24 |
| Opening matchers, which now includes `EagerMatches` and all lookups | 76 | 88 |

The rows overlap. No single method had over a tenth of the samples.

## What failed, and wrong guesses

- **[A hash table before the probes](text-executor/probe-filter.patch), and a shorter probe loop.** Alone, the loop took 3 to 4.8 ns instead of 4 to 11. Whole searches gained nothing in three runs, so both were removed.
- **The first profile was of a cold process.** Over 110,000 searches, the mix fell from 1,776 µs to about 800. The harness also counted 10,000 hits, which no shard of three does.
- **Counting apart from ranking, and ranking titles first, were not built.** A search read only 900 impacts, and scoring without its statistics was 6 to 7% of the mix.
- **One fused operator for a tree of terms was not built.** By estimate, it would have saved 14%, about as much as these changes.

## What remains

Updating a frequent word's live frequency probes, and so verifies, its whole list, although the search may read a tenth of it. Counters per term would remove that 8%, but need each deleted document analyzed again.
Random reads of rows are 9%.
