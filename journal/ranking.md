# Ranking by counters that change in place

2027-01-09. **Decision:** a script and a rank feature are functions of `function_score`, and `scaled_float` is a rounded `double`. None adds a plan or a stored format, so each reads
the [update tables](update-tables.md) and packed rows that already follow attribute updates. [The manual](../docs/ranking.md) has the syntax.

None of the rejected forms was built, so these are arguments. No speed was measured.

| feature | built | rejected | why |
| --- | --- | --- | --- |
| `script_score` | Lucene's expressions, with Painless's names for functions and parameters | An interpreter with Painless's integer types | The grammar has no loop, so a length limit bounds the time per document. With integer types, `favourites / (views + 20)` would be 0. |
| `rank_feature` | A doc value with `FeatureField`'s 9 significant bits | `FeatureField`, a term frequency | Each change would index the document again. The bounds of the packed rows replace its impacts for pruning. |
| Its default pivot | The mean of the live documents' bits, kept per segment and corrected from the change log | Lucene's term statistics | They count deleted documents, so copies would score differently. |
| `scaled_float` | The rounded double | The scaled long | Sorts, aggregations and functions work unchanged. The cost is a packed row of up to 64 bits, where a price in cents needs about 20. |
| `rescore` | A window per shard | A window per node | The hits would depend on which shards share a node. A separate pass counts and aggregates, so a rescored search reads its first 10,000 matches twice. |

## The comparison with OpenSearch 3.5

`RankingComparison` ran 2,880 searches on 12 seeds. Both systems refused 181, and 3 differed, all by the last row below.

| difference | cause | result |
| --- | --- | --- |
| Scores under `positive_score_impact: false` | **A wrong guess:** that the pivot is inverted with the value. OpenSearch inverts only the value. | Fixed |
| Lower counts in OpenSearch's `terms` buckets, on one shard | They agreed with a `shard_size` of 1,000 | The generator sets it |
| `script` as a bare string | OpenSearch refuses it in this query | Tidemark accepts it |
| `min_score` of a boosted `script_score` with `size: 0` | OpenSearch matched fewer documents, as it would without the boost. It does that for `function_score` too. | The generator asks for one hit. Then 960 searches on 4 seeds had no difference. |

`top_hits` selects a bucket by a `range` query. On a `scaled_float`, rounding would move the upper bound 19.999… to 20, and the next bucket's documents into this one. So such a query has `_normalized`, which skips the rounding.
