# The tests against OpenSearch

## The differential test

`OpenSearchDifferentialIT` sends the same seeded documents and requests to a three-node Tidemark cluster and to
OpenSearch 3.5, and compares status codes, error types and whole response bodies. It runs in CI where `micromamba` is
installed, and is skipped without `TIDEMARK_OPENSEARCH_HOME`.

```sh
export TIDEMARK_OPENSEARCH_HOME=/tmp/tidemark-opensearch
.ci/install-opensearch "$TIDEMARK_OPENSEARCH_HOME"
mvn -B verify -Dtest=NONE -Dit.test=OpenSearchDifferentialIT
mvn -B verify -Dtest=NONE -Dit.test=OpenSearchDifferentialIT -Ddifferential.seed=1000 -Ddifferential.indexes=220   # 100,000 searches
```

The nodes run with Java assertions on, and a read that gets 429 is repeated. The first part of the test uses one fixed mapping:

| requests with seed 1 | count |
| --- | --- |
| Generated searches, with aggregations in about a third | 4,411 |
| Their next pages, by `search_after` | 646 |
| `_count`, `_msearch`, `_mget` and gets | 745 |
| Single writes, of which both systems answer 476 with a 4xx | 1,001 |
| Bulks, which load 15,000 documents | 30 |
| Fixed requests, mostly invalid ones | 111 |
| Deliberate differences, for which only Tidemark's status is checked | 20 |
| **Total** | **6,964** |

The second part generates 12 indexes, or `differential.indexes`, from consecutive seeds. Each has its own analyzers,
field types and parameters, multi-fields, `copy_to` targets, date formats, shard count and index sort. Its documents have
sparse, empty, null and malformed values. The test compares each bulk item, the doc values of every document, and about 450
searches with nested and repeated clauses, sorts, pages and aggregations. Each sorted search is also compared with all its hits, and
paged to the end with its own last column and with `_doc`. The test then compares aliases, ignored parameters, `_analyze`,
`_explain`, `_cat/indices`, `_delete_by_query`, writes to deleted ids, and a scroll and a point in time that were opened before the deletes.

The third part compares 504 spellings of a date in each of 27 named formats, and the requests of
[three shop systems](../../docs/migration.md#searchkick-magento-and-shopware).

The fourth part generates 4 indexes of 2,500 documents, or `differential.lifecycles`. It sends the same 80 searches three times
at each of four stages: after a flush, after updates and deletes, after a second flush, and after a merge. At each stage
OpenSearch gets a new index of the live documents alone, so these scores are compared although Tidemark's index has deletes.

The fifth part generates 4 indexes, or `differential.rankings`, and 240 searches for each with [`rescore`, `script_score`, `rank_feature`](../../docs/ranking.md) and
`scaled_float`, between updates, increments and deletes. OpenSearch needs plugins for `knn` and `hybrid`, so `VectorSearchTest` compares those with brute force.

Two further parts have 3 indexes each. `differential.nested` compares 210 nested searches per index, with scores, between updates and deletes by query. `differential.similar` compares `more_like_this`, `path_hierarchy` and `dictionary_decompounder`.

`cli/target/clusters/differential-report` receives the counts, each difference with its search reduced to the parts that
cause it, and that index's definition and documents. To compare a new feature, implement
`SearchFeature`.

Scores and the order of ties are compared on one shard without deletes; floating-point numbers must agree to a ratio of
1e-5. A second index has five shards, an index sort, updates and deletes. Not compared: `took`, `_shards`,
`terminated_early`, `doc_count_error_upper_bound`, the value of `_seq_no`, the parts of an explanation, and the wording of errors. For generated requests, the
type of an error is not compared, and OpenSearch gets an equivalent search that disables its shortcuts for totals, sorts and aggregations.

## OpenSearch's REST tests

`RestSpecIT` runs the YAML tests of `org.opensearch:rest-api-spec:3.1.0` for documents, searches and indexes. Of their 876
cases, 50 also call another endpoint, 27 skip themselves for this version or runner, and 4 expect a write to stay invisible until a
refresh, which depends on timing here. **Of the other 795, 257 pass.** The
rest are listed by reason in `rest-spec-expected-failures.txt`, and the build fails if any other
case fails or a listed one passes.

```sh
mvn -B verify -Dtest=NONE -Dit.test=RestSpecIT   # writes each case's first failing step to cli/target/rest-spec-results.tsv
```

| first difference | cases |
| --- | --- |
| Unsupported query, aggregation or search option | 236 |
| Unsupported field type or mapping parameter | 137 |
| Unsupported parameter or setting, such as `routing` or `pipeline` | 52 |
| Several indexes, a pattern or a settings filter in the path | 48 |
| A query or aggregation on an unmapped field gets 400 | 33 |
| The same status with another error type or text | 19 |
| A get is never ahead of search | 4 |
| An ignored parameter or setting has no effect | 2 |
| `_seq_no` is one sequence for all indexes | 5 |
| A write to a deleted id needs `allow_recreate` | 1 |
| The test expects an overflow in the sort mode `avg` | 1 |

The runner supplies what the cases assume, so they do not test these points:

- It creates an index before the first write to it, with the fields that dynamic mapping would add.
- It omits top-level fields of unsupported types, `number_of_routing_shards`, and `routing` in a file's shared setup.
- A search that names no index gets the only index that was written. A refresh of a list becomes one of all indexes.
- A document read gets the last write's `_seq_no` as `min_watermark`.

## Requests that the test avoids

OpenSearch 3.5 answers these incorrectly or arbitrarily, so it is no reference for them.

| request | OpenSearch's response |
| --- | --- |
| A first sort column with `mode` `sum`, `avg` or `median` | Status 500, or other hits than a full sort gives |
| An unsorted search with a `range` query or `post_filter`, and a low `track_total_hits` | Any of the equally scored hits; with `post_filter`, too few hits |
| `null` as the first value of `search_after` | Sometimes status 500 |
| A sorted search with a `post_filter` and `match_all`, unless `track_total_hits` is true | Sometimes a total that is too low |
| A `filter` or `filters` aggregation whose query can be simplified | Adds `"meta": {}` to it and its parents |
| A `min` of an unmapped field inside a `range` aggregation | Empty parent buckets |
| A `stop` filter with `ignore_case` and without `stopwords` | Removes only lowercase words |
| A negative, fractional `epoch_second` | The fraction is added instead of subtracted |
| A negative epoch time after an ISO format | Taken for a year, which overflows |
| A negative `epoch_millis` in `term` or as an upper bound | Misses that millisecond |
| `min_score` of a boosted `function_score` whose score is not used | Counts the boost in a `post_filter`, but not under a sort |
| `min_score` of a boosted `script_score`, with a `size` of 0 | Ignores the boost |
| `cardinality` of a keyword under `min_score` | Can count documents below that score |
| An epoch bound with `time_zone` | Shifted by the zone's offset |
| A `basic_date` bound with `time_zone`, unless it is rounded up | Taken as UTC, unlike with `uuuuMMdd` |
| A bound, `missing` or `include` of an aggregation on a `float` that is not exactly a float, such as 19.99, or on a `long` above 2^53 | Compared as a double on most code paths, so it disagrees with the `range` query |
| A sum or average of values near the limits of `long` | Depends on the order of the documents |
| A JSON number that reaches two numeric or date fields, by `fields` or `copy_to` | The second gets a rounded value, or none |
| An array of geo points with a null or a malformed one | Loses other points, or later fields |
| `exists` on a field without doc values or norms that has such a multi-field | Also matches the multi-field's values |
| `exists` on a `geo_point` with neither an index nor doc values, or with an empty array and no doc values | Matches, unlike for every other type |
| `exists` on a text field with values that have no tokens | A total below the number of hits |
| A synonym from the query's `analyzer`, in a field without indexed terms | Misses the matches |
| Some sorts with a date as a later column | None; the test then only checks that Tidemark does not fail |
| Both values of a `boolean` without doc values | Scored as a term instead of 1 |
