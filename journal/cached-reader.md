# The search cache as a Lucene reader

2027-01-08. **Decision:** keep the [batch executor](batch-executor.md). Lucene's scorers on the cached copies take 3 to 5
times its CPU. A reader over the cache remains only for the clauses that the executor leaves to Lucene, such as phrases.

## The option
Only one query shape used the search cache. The smallest general remedy is a `LeafReader` over the cached copies: every
Lucene query would gain, and no scorer would be written twice. `cached-reader.patch` applies to 8427c0f. It serves hashed
term lookups, postings with bulk reads, two levels of impacts, norms and numeric doc values from the cache. Positions,
points and term iteration still come from the files.

## Measurements
CPU ms per search of the marketplace mix without facets, on one shard of 3.3 million listings, with fetching. The patch's
`EngineHarness` shuffles the three engines' searches in one JVM, on two pinned cores. The machine's load average was 130,
so compare within a row. Three rounds after one of warm-up.

| class | Lucene on the files | Lucene on the cache | batch executor |
| --- | --- | --- | --- |
| `browse` | 7.4, 8.2, 7.9 | 7.5, 8.2, 7.5 | 1.5, 1.5, 1.5 |
| `function_score` | 7.2, 7.9, 7.3 | 5.9, 6.3, 6.1 | 1.6, 1.5, 1.4 |
| `geo` | 5.1, 5.7, 5.3 | 4.3, 4.8, 4.4 | 1.1, 1.2, 1.0 |
| `text_and` | 4.3, 4.8, 4.5 | 3.2, 3.5, 3.2 | 1.0, 1.0, 1.0 |
| `text_or` | 7.2, 8.1, 7.6 | 6.5, 6.9, 6.6 | 1.4, 1.5, 1.4 |
| `text_sorted` | 6.2, 6.8, 6.3 | 5.1, 5.6, 5.4 | 1.3, 1.4, 1.3 |

Both Lucene engines returned the same hits in all 1,807 searches.

The guess was that the reader would gain at least the 31% of samples that had been under the verifying input. It gains
0 to 29%. The likely reason is that it makes only postings cheaper: weights and scorers per segment, points traversals
and the calls per document remain. Cached points might narrow the gap for `browse` and `geo`; they were not built.
