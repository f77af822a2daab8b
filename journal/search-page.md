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
local region, one at a time, for a second after a second of warm-up. The index has one shard of synthetic listings, and no
writes. The figures are median latencies in milliseconds on 32 virtual EPYC cores. They include about 3 ms of client and
wake-up time, and the JVMs were barely warm, so they reveal cliffs but not small differences.

| feature | 10,000 documents: OpenSearch | Tidemark | 1,000,000: OpenSearch | Tidemark |
| --- | --- | --- | --- | --- |
| `match` | 5.46 | 3.78 | 4.00 | 2.98 |
| `function_score` | 4.81 | 3.96 | 9.06 | 5.66 |
| `dis_max` | 4.79 | 4.01 | 4.90 | 3.28 |
| `boosting` | 4.34 | 3.79 | 4.94 | 3.32 |
| `fuzziness` | 9.88 | 8.90 | 17.63 | 21.78 |
| `phrase_prefix` | 4.15 | 3.97 | 4.32 | 4.46 |
| `bool_prefix` | 4.53 | 3.71 | 4.80 | 3.78 |
| `query_string` | 4.35 | 3.59 | 5.36 | 3.32 |
| `bounding_box` | 4.02 | 3.38 | 4.23 | 3.15 |
| `min_score` | 3.90 | 3.57 | 3.75 | 2.90 |
| `collapse` | 4.01 | 4.47 | 4.29 | 3.91 |
| `highlight` | 5.59 | 5.03 | 5.01 | 4.12 |
| `docvalue_fields` | 3.77 | 3.65 | 3.67 | 2.88 |
| `suggest` | 5.04 | 7.58 | 5.29 | 15.36 |
| `cardinality` | 4.58 | 3.81 | 7.31 | 6.70 |
| `value_count` | 3.55 | 3.04 | 4.38 | 3.28 |
| `date_histogram` | 5.05 | 4.16 | 6.33 | 5.51 |
| `date_range` | 4.53 | 4.04 | 5.37 | 3.98 |
| `top_hits` | 7.87 | 8.59 | 12.91 | 9.94 |

That was one run, of commit 5de964f. The suggester listed similar terms even for a word that exists, which it no longer does.
