# Aggregations

2027-01-08. **Decision:** collect 512 matches at a time into primitive arrays, send columnar partial results, stream the
response under a limit, and reuse the per-segment results of repeated searches.

## The problem
A category with three facets took 35 ms at 20 million listings. Each match went through a map lookup and an object per
bucket, and numbers came from Lucene's doc values behind block checksums.

The gateway also built the response as a JSON tree, and counted only buckets. A request of 35 kB, 60,000 empty histogram
buckets with 1,000 `stats` each, exhausted its heap. Counting results instead would have missed long names, `_msearch`
and `pretty`. So the bytes are counted as they are written, and memory is reserved before each buffer grows.

## The design
| part | how |
| --- | --- |
| A bucket | An ordinal for a parent bucket and a `long` key (`BucketTable`). Sub-aggregations get the block's doc ids with those ordinals, so one loop serves any nesting. |
| A keyword's key | The term's number on the node (`TermNumbering`). Unlike global ordinals, the numbers survive a new segment. When the numbering is full, a search numbers the remaining terms itself. |
| `filter`, `filters` | The executor's matchers test the block. Directly below `global`, a filter runs as the query. |
| The second round of `terms` | A node exports the buckets above a third of its last top count, or four standard deviations below that count if that is lower. If that is a quarter of its buckets, the counts are flat and it exports all at once. A fixed top list of 100 usually needed the second round for 500 equally frequent values. |
| Reuse | From its second execution on, a search stores its result per segment. A log per segment lists each tick's deletions. A later search tests only those against the query, aggregates the matches, and subtracts them. Sums keep their rounding error. A deleted minimum or maximum makes the segment be collected again. |

## The roofline
A sparse match costs a cache miss in the live documents and one per column. With ten misses of 100 ns in flight, three
facets cost 40 ns per match: 0.43 ms for the mean category of 10,700 matches. Dense matches cost instructions instead,
about 1 ns per column. Measured are 150 ns per sparse match, including the fixed costs of a search, and 5 ns per dense
match and column. So a factor of 3 to 5 remains, part of it from the busy machine.

## Measurements
One shard of 3.3 million listings, `size: 0`, two pinned cores. **The machine's load average was 120 to 260**, so caches and
memory were contended, and the two systems ran one after the other, not alternately. Two runs of OpenSearch differed by
up to 1.6x; this is the faster one. Take the ratios as rough.

- Tidemark: `aggregations/AggregationHarness.java`, with 250 writes per 25 searches. It includes serialization and the
  reduction, but no HTTP.
- OpenSearch 3.5: `aggregations/measure_opensearch.py`, with HTTP, a 1 GB heap, no writes, no request cache, 0.5% deleted
  documents, and no descriptions. Its `terms` counts need not be exact.

Each cell has the median CPU ms of three rounds: OpenSearch; Tidemark without reuse; with reuse. The ratio is **without** reuse.

| aggregation | a category, 10,700 matches | a title word, 199,000 | all documents |
| --- | --- | --- | --- |
| `cardinality` | 6.7; 1.2; 1.2 (**5.4x**) | 14; 3.5; 3.6 (**3.8x**) | 66; 34; 37 (**1.9x**) |
| `cardinality_wide` | 24; 2.3; 2.3 (**10.2x**) | 44; 9.8; 10 (**4.4x**) | 223; 109; 108 (**2.1x**) |
| `date_histogram` | 3.9; 0.87; 0.80 (**4.5x**) | 9.8; 2.0; 0.84 (**4.9x**) | 15; 16; 1.7 (**0.9x**) |
| `date_histogram_zone` | 5.7; 1.6; 1.5 (**3.6x**) | 11; 5.0; 2.2 (**2.3x**) | 51; 38; 2.7 (**1.3x**) |
| `filter` | 6.1; 0.69; 0.73 (**8.9x**) | 13; 2.9; 1.2 (**4.5x**) | 73; 30; 2.7 (**2.5x**) |
| `filters` | 7.5; 1.2; 0.99 (**6.0x**) | 20; 5.2; 1.2 (**3.8x**) | 157; 58; 1.8 (**2.7x**) |
| `global` | 66; 0.88; 0.80 (**74.6x**) | 77; 4.5; 2.0 (**17.1x**) | 141; 26; 1.2 (**5.4x**) |
| `histogram` | 5.6; 0.64; 0.59 (**8.7x**) | 14; 3.1; 0.98 (**4.6x**) | 111; 38; 1.0 (**2.9x**) |
| `max` | 4.8; 0.49; 0.41 (**9.7x**) | 9.6; 1.7; 0.75 (**5.8x**) | 40; 16; 11 (**2.4x**) |
| `range` | 6.1; 0.64; 0.66 (**9.5x**) | 16; 2.7; 0.71 (**6.1x**) | 143; 29; 1.0 (**5.0x**) |
| `stats` | 4.2; 0.48; 0.48 (**8.6x**) | 13; 1.7; 0.70 (**7.7x**) | 55; 16; 6.3 (**3.5x**) |
| `terms` | 6.2; 0.87; 0.88 (**7.1x**) | 14; 2.3; 1.3 (**6.1x**) | 94; 21; 3.7 (**4.5x**) |
| `terms_by_avg` | 11; 2.0; 2.3 (**5.2x**) | 30; 6.3; 7.3 (**4.8x**) | 395; 61; 72 (**6.5x**) |
| `terms_few` | 3.5; 0.50; 0.51 (**7.0x**) | 9.4; 1.6; 0.67 (**5.7x**) | 40; 20; 0.81 (**2.0x**) |
| `terms_include` | 5.8; 1.3; 1.3 (**4.6x**) | 13; 2.6; 1.7 (**5.0x**) | 103; 22; 3.8 (**4.8x**) |
| `terms_nested` | 9.8; 1.4; 1.5 (**7.3x**) | 46; 5.7; 3.0 (**8.0x**) | 488; 64; 9.3 (**7.6x**) |
| `terms_numeric` | 7.9; 1.1; 1.3 (**7.0x**) | 60; 11; 9.0 (**5.7x**) | 738; 104; 73 (**7.1x**) |
| `terms_wide` | 57; 2.3; 2.4 (**24.8x**) | 142; 48; 49 (**2.9x**) |  |
| `three_facets` | 10; 1.6; 1.4 (**6.6x**) | 28; 4.9; 1.8 (**5.7x**) | 278; 51; 4.6 (**5.4x**) |
| `value_count` | 2.4; 0.52; 0.48 (**4.7x**) | 7.4; 1.6; 1.6 (**4.5x**) | 30; 14; 15 (**2.1x**) |

Only date histograms over all documents are below 1.5x. Tidemark still lists every doc id there.

The marketplace mix's facet class, with hits, in µs per search:

| | without reuse | with reuse, 64 MB |
| --- | --- | --- |
| From the pool of a million queries | 2,135, 2,003, 2,197 | 1,880, 1,728, 1,876 |
| Never repeated | 2,016, 1,985, 2,011 | 2,008, 1,991, 2,017 |

The guess was that reuse would matter most here. It saves 13% of the repeated half: the run has only 12,000 such searches,
and most have too few matches per segment. Aggregators are a quarter of the class's samples; the rest is matching, scoring
and fixed costs. Reuse stays for the large categories and unfiltered pages, where it saves up to 30x. It costs 15% where a
metric below many small buckets loses an extreme at most ticks (`terms_by_avg`).

### Further requests
Five of the six requests with aggregations in `review-requests.jsonl`, 200 of each, by the same method and without reuse. The
harness cannot run `top_hits`. OpenSearch had just been loaded, and its CPU may include merges. Nothing was tuned for them.

| request | OpenSearch, ms | Tidemark, ms |
| --- | --- | --- |
| `brand_sellers` | 104, 91, 107 | 12.7, 13.4 |
| `prefix_categories` | 15, 10, 14 | 4.2, 4.0 |
| `price_guide` | 10, 8.3, 8.9 | 1.7, 1.6 |
| `price_trend` | 11, 14, 17 | 5.2, 5.0 |
| `seller_page` | 4.3, 5.8, 6.7 | 0.81, 0.66 |

### Each change's own gain
From separate runs under the same conditions, without reuse, in ms.

| change | case | before | after |
| --- | --- | --- | --- |
| A vectorizable pass per range, instead of a binary search per value | `range`, all | 78 | 29 |
| Integer sums in registers | `stats`, all | 34 | 16 |
| A table from doc id to row instead of a merge, and one filter at a time | `filters`, all | 169 | 58 |
| Counting by segment ordinal where matches outnumber terms | `terms_few`, all | 29 | 20 |
| Cached roundings of time spans | `date_histogram_zone`, all | 524 | 103 |
| One key for a block of a sorted segment | the same | 103 | 38 |
| Term hashes cached per segment | `cardinality_wide`, category | 26 | 2.3 |
| Dropping recently seen values | `cardinality`, all | 76 | 34 |
| A global filter as the query | `global`, category | 30 | 0.9 |

Not built: one pass for a search with `post_filter`. By the profile it would save under 5%.

## OpenSearch's float ranges
With a `float` of 19.99, OpenSearch counts it in `from: 19.99` only when it rewrites the aggregation to point ranges. With a
sub-aggregation or `missing`, it compares doubles and does not. Tidemark always agrees with the `range` query.
