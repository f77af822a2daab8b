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

## The second long run
On `6f820f97`, 105,301 searches gave 75 differences on 60 seeds. After the first fixes and rules, a replay of those seeds on `c7907476`
still had ten:

| seed | cause | treatment |
| --- | --- | --- |
| 2106 | `date_time_no_millis` demanded seconds and a zone, so a lenient `multi_match` skipped the field | Fixed |
| 2113 | A fragment grew to the end of a match that is longer than `fragment_size` | Fixed |
| 2114 | `no_match_size` returned an empty fragment for a blank value | Fixed |
| 3067 | Inner hits of a search without a query scored 1, not 0 | Fixed |
| 2023, 2078 | Lucene merges equal expansions of two fuzzy words, and keeps one word's frequency. With each word in its own `function_score`, OpenSearch gives Tidemark's scores. | Rule |
| 3074 (two) | The test gave Tidemark a `search_after` with OpenSearch's score, which differs in the last bit | Rule |
| 3069 | OpenSearch does not parse a boolean that has neither an index nor doc values | Rule |
| 3063 | The synonym paths of a phrase prefix, times 50 expansions, times the fields, exceed the term limit | Rule |

Seed 2053 no longer differed, but its reduced search did: an empty `aggs` added hits to a request for suggestions. That is fixed too.
The generator makes neither that search nor the one of 3067. The minimizer had drifted from one difference to another, so it now keeps
the sort of inner hits.

Three rules excused a whole response, and now confirm their cause and compare the rest. That uncovered another fault of OpenSearch:
a `basic_date` bound ignores `time_zone` (seed 3049).

| replay | product commit | searches | unexplained |
| --- | --- | --- | --- |
| Seeds 2000 to 2143 and 3000 to 3092. Seed 3045 was stopped early, while it waited for OpenSearch. | `30a89048` | 111,696 | 4. The rules of 2078 and 3049 and the minimizer for 3067 were corrected afterwards; 2143 remains. |
| The 60 seeds, 2143 and 3049 | `ec1a55f6` | 29,026 | 1, in seed 2143 |

The 60 seeds are 2001, 2010, 2012, 2022, 2023, 2042, 2048, 2053, 2060, 2062, 2065, 2069, 2071, 2072, 2073, 2074, 2076, 2078, 2080,
2082, 2086, 2106, 2113, 2114, 2115, 2116, 2126, 2127, 2128, 3000, 3001, 3010, 3013, 3014, 3024, 3030, 3033, 3034, 3035, 3037,
3040, 3041, 3043, 3048, 3051, 3052, 3058, 3063, 3064, 3065, 3067, 3068, 3069, 3070, 3071, 3074, 3075, 3077, 3079, 3090.

## Phrases over a token graph
In seed 2143, a multi-word synonym before an n-gram filter exceeded `limits.max_clause_count` with four words, because each path
through the graph was a phrase. OpenSearch nests the alternatives of each word, which [misses matches](text-queries.md) when their lengths differ.
`PhraseGraph` nests only those of one position, and enumerates the rest. The unchanged requests of seeds 2143 and 3063 now get OpenSearch's
answers, and the rule for 3063 is deleted.

## Spellings of dates
A first sample left 22 spellings unexplained. We then gave both parsers 2,100 spellings in each of 27 named formats.

| of 56,700 | only OpenSearch accepts | only Tidemark accepts | values differ |
| --- | --- | --- | --- |
| Before | 491 | 442 | 282 |
| The month and day are optional where OpenSearch's are; only `date_time` ignores case | 148 | 542 | 481 |

Two columns grew because the newly accepted texts fall under existing differences. Every differing value is a year and a time without a
month, which OpenSearch puts in 1970. What only Tidemark accepts is unambiguous, and mostly was accepted by 0.1.0. Signed long years stay
malformed, or a negative epoch time would be taken for a year. `DateSpellings` compares 13,608 cases in CI, with ten rules.

## The other endpoints
`EndpointComparison` ends each generated index with aliases, `_analyze`, `_explain`, a scroll, a point in time, `_delete_by_query`,
`_cat/indices` and relisting. It uses only queries on which a plain search agrees, so it needs no rules of its own. In 124 seeds it, and the
changed searches, found:

| difference | treatment |
| --- | --- |
| `_analyze` left a position gap between the texts of a normalizer | Fixed |
| `match_bool_prefix` did not complete the last word of a token graph if a space or a dropped token followed | Fixed |
| OpenSearch's `_analyze` resolves `edge_ngram` and `elision` differently from its analyzers | Not generated |
| Highlights of a token with its parts; synonyms on a field without an index or without positions | Rules |

## The third long run
On `8bfcacf6`, the seeds 5000 to 5203 gave 113,745 generated requests, of which 98,743 were searches, and 86,292 bulk items.
Eight seeds had 18 differences:

| seed | cause | treatment |
| --- | --- | --- |
| 5145 | Status 500: an optional clause that only filters was asked for scores | Fixed, with a unit test |
| 5083 | OpenSearch does not apply `ignore_case` to the default stop words | Not generated |
| 5119, 5166 | It applies `zero_terms_query` to an unindexed field that `*` selects | Rule |
| 5159 | It sorts only the most similar suggestions by frequency. With a larger `size`, both agree. | Rule |
| 5026, 5066, 5125 | Known differences, which their rules missed | Rules extended |

A replay of all eight seeds has no difference. The whole run was not repeated.

## The time in CI
The test took 360 to 400 s, and sent most requests one at a time. Twelve threads alone did not help on four busy cores: after 330 s it
had not reached the generated searches, and each node had used 250 s of CPU. Without the optimizing compiler it took 309 s, with the new
comparisons. With slower heartbeats too, it took 212 s. These are single runs beside other load.

## Wrong guesses
- The first runs filled OpenSearch's heap. The cause was the minimizer: it removed `min_doc_count` from a histogram of 1e60.
- Without a comparison of every document's doc values before the searches, one wrongly indexed value gave hundreds of differences.

## Flushes, deletes, merges and last pages

Testers found seven wrong answers that this test had missed. It stopped after three pages, sent each search once, and
compared scores only without deletes. It now pages every sort to the end, and `LifecycleComparison` repeats searches across
flushes, updates, deletes and a merge. Giving OpenSearch the same history would have made scores incomparable, so it gets a new
index of the live documents at each stage.

Eleven rules had excused a difference from an error text or a field name alone. Each now confirms its cause, mostly by requiring
that OpenSearch gives Tidemark's response to an equivalent search. The rules for an infinite score, `cardinality` under
`min_score`, fuzzy queries on doc values, phrases without positions and `sort: frequency` were not triggered in these runs.

| seed | lifecycle indexes | unexplained |
| --- | --- | --- |
| 1 | 4 | None |
| 7000 | 10 | OpenSearch overflows a sort by the sum of integers, which is now a rule. One phrase prefix that Tidemark refused was minimized to `too_many_clauses`; the minimizer now keeps the type of the error. |

Neither run found a new wrong answer of Tidemark. The extended test was not run against the unfixed build.
