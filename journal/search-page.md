# Highlighting, distinct counts and composed searches

2027-01-08. **Decision:** the options of a result page stay outside the executor. Highlights and doc values come from the
hit's source, `min_score` is a query, and the gateway composes groups of hits from ordinary searches at one read point.
The rejected designs were not built.

| feature | rejected | chosen |
| --- | --- | --- |
| Highlighting | Offsets in the postings, which every write and every region would pay for. Lucene's own passage boundaries, which differ from those that a migrating shop's pages show. | Lucene analyzes the source again, finds the matches and scores the passages. `PassageBoundaries` cuts them by OpenSearch's rule. |
| `docvalue_fields` | Reading the columns, which needs ascending doc ids and ties fetching to a segment | The indexer's own parse of the source |
| `collapse` | A grouping collector, with group keys in the merge protocol. It cannot prune by the worst hit of the page, and would duplicate the sort code. | The gateway fetches twice the page, and repeats the search without the groups found. This is exact, and takes more rounds the more one group dominates. |
| `top_hits`, `inner_hits` | A queue of hits in every bucket, which needs scores in the aggregation pass, also for buckets that are dropped | One ordinary search for each returned bucket |
| `_delete_by_query` | Holding a snapshot | Pages in `_seq_no` order up to the first page's watermark: an unchanged document is in every later snapshot, and a changed one must not be deleted. |
| Point in time | Holding the region's read point back, which would make every read stale. A registry at home, which a cut-off region cannot reach. | Each replica keeps its view, and the id names the watermark. Every search first asks the replicas which still hold it, so gateways keep no state. |
| `cardinality` | An exact set, whose memory is unbounded. HyperLogLog++, which needs a second, exact representation and bias tables. | The 4,096 lowest hashes: one structure that is exact while it is not full, and whose merge does not depend on the order. It takes 32 KiB on the wire for a standard error of 1.6%, where HyperLogLog would take 4 KiB. |

The search of a bucket needs a query for exactly its documents. Computing a histogram's bounds from its key fails by rounding, so
`ValueFilter` finds them by bisection with the aggregation's own key function. A date bucket can consist of two periods when the clocks go back.
A keyword's key must skip the normalizer, which may change its own output: `collapse` and `top_hits` returned another group's hits for such a field.

Wrong guesses, found by random requests against OpenSearch 3.5:

- A passage is anchored at the start of its first match, not at its center as in Lucene.
- `date_histogram` rounds its bounds without `offset`. Where midnight repeats, as in Havana, the day starts at the first one.
- The `boost` of `boosting` multiplies the result, unlike that of `function_score`.
- Normalizing the prefix of a `simple_query_string` ran the whole filter chain, and failed with status 500 on a synonym.

Scrolling was not planned, because elasticdump has a `--searchAfter` mode. In version 6.131.1 that mode sends a `pit`
without an id, and with `--pit` a path that repeats the index name, so only its scroll mode can work.

Highlighting first checked the deadline only between matches. A phrase of 1,000 repeated words in a document of 1 MB then
held search threads for minutes, because Lucene collects all spans before it returns the first.

## Timings

[search-page-timings.py](search-page-timings.py) sends the same requests alternately to one OpenSearch 3.5 node and to a
local region, one at a time. The index has one shard of synthetic listings, and no writes. The figures are median latencies in
milliseconds of three rounds, after three rounds of warm-up. Both servers and the client shared four virtual EPYC cores of a busy
machine. That adds about 5 ms to every search, so the figures reveal cliffs but not small differences.

`scroll` is five pages of 1,000 hits, and `_delete_by_query` deletes 2% of the documents. Each row below it is a bulk of 100 or 10,000
documents with that analyzer, into a new index, with a refresh.

| feature | 10,000 documents: OpenSearch | Tidemark | 1,000,000: OpenSearch | Tidemark |
| --- | --- | --- | --- | --- |
| `match` | 5.7; 5.4; 7.2 | 5.8; 4.9; 7.0 | 7.9; 8.7; 8.3 | 6.4; 7.6; 7.3 |
| `function_score` | 7.3; 7.6; 8.8 | 7.0; 6.8; 7.8 | 16.7; 22.5; 15.2 | 10.0; 11.0; 11.0 |
| `dis_max` | 7.2; 5.6; 6.9 | 7.4; 5.2; 5.8 | 11.6; 11.0; 11.0 | 9.2; 9.6; 8.9 |
| `boosting` | 6.7; 5.2; 6.3 | 6.7; 4.6; 5.3 | 11.8; 11.4; 11.3 | 9.7; 9.0; 10.2 |
| `fuzziness` | 12.1; 12.3; 10.5 | 13.1; 14.4; 11.1 | 30.0; 24.9; 26.0 | 40.0; 32.9; 29.2 |
| `phrase_prefix` | 8.0; 7.5; 6.2 | 9.9; 8.2; 6.1 | 11.8; 8.9; 8.1 | 13.6; 9.7; 9.6 |
| `bool_prefix` | 9.1; 9.1; 7.0 | 9.2; 9.2; 6.2 | 12.2; 10.8; 9.5 | 11.3; 10.5; 8.4 |
| `query_string` | 7.7; 8.5; 7.9 | 8.3; 8.6; 7.3 | 12.2; 11.3; 8.8 | 10.8; 10.3; 7.3 |
| `bounding_box` | 7.1; 8.5; 7.2 | 7.0; 8.3; 6.9 | 11.3; 11.8; 10.7 | 10.5; 11.8; 9.6 |
| `min_score` | 6.9; 8.2; 6.9 | 7.2; 8.7; 6.8 | 10.2; 11.8; 10.0 | 10.1; 10.6; 9.8 |
| `collapse` | 8.2; 8.4; 7.6 | 10.3; 10.7; 8.1 | 14.0; 11.6; 11.6 | 13.1; 12.3; 12.4 |
| `highlight` | 10.2; 10.1; 9.8 | 10.2; 10.3; 8.1 | 13.9; 14.2; 13.2 | 12.0; 12.5; 12.2 |
| `docvalue_fields` | 6.7; 9.2; 6.5 | 6.5; 10.5; 6.3 | 10.0; 9.4; 11.1 | 10.2; 9.4; 11.7 |
| `suggest` | 7.4; 10.6; 8.5 | 8.8; 13.3; 10.1 | 12.3; 10.7; 11.3 | 16.7; 13.7; 16.0 |
| `cardinality` | 7.0; 12.1; 9.5 | 6.2; 10.9; 8.5 | 22.5; 16.9; 17.0 | 18.1; 14.8; 18.4 |
| `value_count` | 6.5; 9.4; 8.4 | 6.4; 9.6; 7.8 | 12.0; 13.2; 14.0 | 12.8; 11.5; 12.2 |
| `date_histogram` | 7.3; 11.0; 9.6 | 7.1; 9.4; 9.4 | 21.2; 20.4; 15.8 | 16.4; 15.6; 15.3 |
| `date_range` | 6.7; 10.5; 9.9 | 6.5; 10.1; 9.1 | 17.4; 14.5; 17.6 | 16.5; 12.5; 13.8 |
| `top_hits` | 12.1; 12.5; 13.2 | 13.7; 17.1; 15.9 | 31.0; 29.5; 35.2 | 42.1; 25.5; 36.9 |
| `alias_preference` | 5.5; 6.5; 6.8 | 4.8; 6.3; 6.5 | 10.4; 8.2; 11.1 | 10.2; 7.9; 10.6 |
| `_analyze` | 2.4; 2.7; 3.4 | 3.2; 3.4; 4.5 | 4.9; 3.4; 4.8 | 5.7; 3.7; 6.1 |
| `_explain` | 3.6; 4.5; 5.9 | 5.8; 7.1; 10.2 | 6.5; 5.2; 6.3 | 12.6; 9.7; 12.4 |
| `_cat/indices` | 4.9; 5.8; 7.1 | 5.3; 6.5; 9.2 | 8.4; 6.9; 8.1 | 9.4; 8.5; 10.4 |
| `scroll` | 68.1; 99.3; 99.3 | 114; 154; 178 | 107; 86.4; 114 | 196; 150; 178 |
| `point_in_time` | 10.6; 15.2; 15.0 | 10.9; 19.7; 21.0 | 21.1; 15.9; 20.8 | 26.4; 16.1; 25.0 |
| `_delete_by_query` | 72.9; 75.9; 89.6 | 48.8; 151; 151 | 1113; 1145; 1230 | 966; 1270; 1257 |
| `ngram` | 31.4; 40.2; 33.9 | 28.8; 27.8; 34.2 | 841; 666; 604 | 666; 1035; 931 |
| `ngram_tokenizer` | 46.6; 43.8; 46.9 | 47.0; 46.0; 48.3 | 770; 385; 414 | 417; 350; 1165 |
| `shingle` | 45.6; 38.2; 59.0 | 70.1; 48.7; 98.9 | 1011; 833; 737 | 1135; 783; 642 |
| `snowball_unique` | 46.5; 41.9; 40.7 | 44.8; 34.6; 38.7 | 540; 369; 395 | 419; 342; 377 |
| `word_delimiter_graph` | 37.7; 52.1; 38.5 | 43.9; 51.0; 62.8 | 523; 410; 458 | 479; 485; 705 |
| `pattern_replace` | 38.5; 34.6; 41.6 | 44.9; 42.8; 56.9 | 292; 295; 348 | 653; 739; 763 |
| `language_parts` | 39.5; 36.9; 50.8 | 56.3; 37.5; 44.6 | 396; 547; 564 | 593; 864; 915 |

In an earlier run, the suggester took 15.4 ms against 5.3, because it listed similar terms even for a word that exists.

**Fuzzy terms.** A profile put 64% of the suggester's time on the index node, and 34% of a fuzzy search's, into one segment: the one in
memory has no cached copy, so each word compiled an automaton and sought its sorted terms. Its terms are now scanned by signature. A first
attempt scanned them in term order, and gained nothing measurable. Old and new alternated in one process, on a million documents:

| | OpenSearch | automaton | OpenSearch | scan |
| --- | --- | --- | --- | --- |
| `suggest` | 6.8; 6.6; 6.7 | 8.5; 8.8; 8.4 | 6.7; 6.3; 6.8 | 7.5; 7.1; 7.6 |
| `fuzziness` | 15.2; 18.8; 17.8 | 17.2; 20.5; 20.2 | 17.7; 17.0; 15.7 | 17.7; 17.9; 17.1 |

**Open gaps:**
- A page of a scroll takes 16 ms against 8. We guessed that the gateway's parsing of the hits was the cause.
  [Passing them through](search-page-scroll.patch) gained nothing: 175, 145 and 152 ms against 161, 131 and 149. Each page also needs
  the read point and a call to the replicas that hold the scroll.
- `pattern_replace` indexes at half of OpenSearch's rate. Home and the replica each [match twice](text-queries.md).
- `_explain` takes 3 to 6 ms longer. The index node's share is under 1 ms.
