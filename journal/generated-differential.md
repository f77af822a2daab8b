# Generating the differential test

2027-01-08. **Decision:** mappings, analyzers, documents and searches come from a seed. OpenSearch gets an equivalent search without its
shortcuts, and each difference is reduced automatically and then either matches a documented rule or fails the test.

## The problem
The test with one fixed mapping passed 6,917 requests while fourteen kinds of wrong answer existed. Its fields were dense, its
clauses never repeated, and it had one date format.

## Where OpenSearch is no reference
Most differences of the first runs were OpenSearch's; [compatibility.md](../docs/compatibility.md) lists them.

| treatment | used for | cost |
| --- | --- | --- |
| Rewrite only OpenSearch's request: a constant first sort column, a `post_filter`, exact totals | Its skipped hits and wrong totals | None: Tidemark still gets the original, with its own shortcuts |
| A rule that recognizes the difference | Rare cases, and errors | The rest of that search is not compared: 0.7% of them |
| Do not generate it | Values that are indexed differently, which would change most later searches | That input is untested here |

## What it found in Tidemark
On 0.1.0, each of the seeds 1 to 12 fails: among others with repeated `must_not` clauses, `cross_fields` on a sparse field, week dates,
objects under `ignore_malformed` and date math in aggregations. After the known defects were fixed, it found these:

| defect | how it showed |
| --- | --- |
| The JDK's `rg` locale extension, used for ISO weeks, is not thread-safe | A few week dates in a thousand were rejected, ignored or stored unindexed, differently on each node. Only concurrent indexes revealed it. |
| An empty search text matched every document with a false boolean | `multi_match` without `fields` |
| Named date formats rejected unpadded numbers and short fractions | Silently, under `ignore_malformed` |
| `zero_terms_query` lost its field's boost | A score |
| A negated word in `simple_query_string` matched nothing if no field was mapped; `docvalue_fields` of geo points had another order | Hits |
| `pattern_replace` changed the prefixes and fuzzy terms of `simple_query_string` | Missing hits |

The first long run had 101,986 searches on 220 indexes. Its 52 differences were faults of OpenSearch or of the test, or concerned only
whether an unanswerable query gets 400.

## Wrong guesses
- The first runs filled OpenSearch's heap. The cause was the minimizer: it removed `min_doc_count` from a histogram of 1e60.
- Without a comparison of every document's doc values before the searches, one wrongly indexed value gave hundreds of differences.
