# Indexing rules and their limits

2027-01-08. **Decision:** a generation records the version of its indexing rules and keeps it. A document has at most
2,000,000 tokens, which are counted only if the mapping could make that many from a source of its length.

## Fixing what is indexed

Comparing with OpenSearch 3.5 showed values that were indexed wrongly: a `copy_to` target's multi-fields, dates with a day of the year or
a week, the geo points after a malformed one, and word lists given as one string.

| option | result |
| --- | --- |
| Change the code | A replica that replays its log, or is backfilled after the upgrade, differs from its sibling at the same watermark. `verify` compares sources, so it would not notice. |
| Raise the version of `commit.state` | Every replica of every index is discarded, although few indexes use these features. |
| **A version in the layout** | An old generation stays as it was, and equal on all replicas. A rebuild fixes it without downtime. It costs one condition at each changed rule. |

Accepting *more* also needs the version: under `ignore_malformed`, a date that the old parser skipped would be indexed by the new one.
`IndexingVersionTest` was first run on the old code, which confirmed its column for version 1.

Two guesses were wrong, and requests to OpenSearch showed it. `default_search` applies to every field without a `search_analyzer`, also one
that names `english`, not only to one that names the default analyzer. And `+0100` was refused by `date_time` and its relatives, not by the default
format.

The date defects were one kind: a parsed field that the result did not use. Instead of listing bad patterns, each value of a custom pattern
is now compared with its result, field by field. The same check on a sample time rejects the pattern when the index is created.

## Bounding a document

A 1 MB document of 255-letter words in 32 `edge_ngram` fields is 33 million tokens and 4 GB of terms. Home saved it, and every replica
ran out of memory, also on replay.

- Analyzing every document at home would repeat the most expensive part of indexing on the one node that cannot be scaled out.
- A limit on the mapping alone would have to refuse ordinary autocomplete fields, whose worst case is 20 tokens per character.
- **Both:** each filter states the most that it emits for one input, so a schema knows the source length below which the limit is out of reach.
  That is 2 MB for plain fields, and 95 kB with an `edge_ngram` multi-field of 1 to 20. Only a longer source is analyzed, as a stream
  that ends at the limit. An update is checked after merging.

The count first ran after validation, which analyzes a long text in every field to check its terms' lengths. On a running cluster the refusal then took
longer than the write's timeout, although every unit test passed. It now runs first.

A replica runs the same check, and stores a document that fails it unindexed. So a record that an older build saved cannot halt it. The limit is not a
setting, because replicas that applied one record under different values would differ.

Synonyms are quadratic: one list of 20,000 words is 400 million pairs. The pairs are counted while they are added.
