# An independent test of the last features of 0.4.0

2027-01-09. A model that wrote none of the code read the new queries, analysis, vector search, packed arrays, pruning, index lists and parallel backfill, and aimed inputs at each. All runs used HTTP against three nodes in one region, on two to four cores of a busy machine, so the times are rough. The first runs were on f29c05cf.

## What broke

| bug | effect |
| --- | --- |
| [840](bugs/840-icu-filter-reorders-marks-without-limit.md) | One document of 180 KB took over 30 s in an ICU token filter. |
| [841](bugs/841-icu-transform-undercharges-ideographs.md) | `icu_transform` admitted far too much Han text. |
| [842](bugs/842-more-like-this-ignores-exhausted-budget.md) | `more_like_this` answered 200 without hits for a document beyond its limits. |
| [843](bugs/843-aggregation-named-more-like-this.md) | An aggregation named `more_like_this` caused a 400. |
| [844](bugs/844-nested-object-ignores-deadline.md) | A `nested` query could run for 20 s without a check of its deadline. |

All are fixed. Each test fails without its fix, and all inputs but that of 843 were repeated on real processes afterwards.

## What held

| subject | input | result |
| --- | --- | --- |
| Arrays, `nested`, aggregations | About 900 random searches on 40,000 and 70,000 documents, between updates and deletes: ranges, sorts by minimum and maximum, `nested` trees, `terms` on arrays and on up to 30,000 values, and `cardinality` | Totals, sort values and buckets equalled those of a model in Python. |
| Pruning of optional clauses | 630 disjunctions, each compared with the same query in a `script_score` that returned 1,000 more hits | The same ids and scores |
| Backfill on several threads | A rebuild under writes, with 64 ids of one hash code. One node was killed while it ran two loader threads. | An export afterwards equalled the model's 67,530 documents. It did not choose a replica. |
| Vectors | Eleven distributions of 24 or 96 dimensions: clusters, none, low rank, norms over 17 orders of magnitude, a far origin, 60% duplicates, sparse. Each ran without a filter, with one, and after 9,000 deletes. | Recall at 10 was 1.00 in about 540 searches, and no hit was deleted or filtered out. With 20,000 to 25,000 vectors, a search scans a large share of them, so this says little about millions. |
| `nested` mappings | Dotted names, `copy_to` in both directions, norms, points, malformed values, an index sort, updates inside an object | The right hits, or 400 |
| `more_like_this` | Hidden fields and their `copy_to` targets; a forged `_fetched_source`; within `knn`, `hybrid`, `rescore`, aggregations, highlights, scrolls and deletes by query | No hidden term was used. |
| Other analysis | Long paths, dense compounds, and highlights of random mixtures of scripts | An answer or a quick 400 |
| Aliases and index lists | Writes of each kind through `is_write_index: false`; lists in deletes, searches and mapping changes | 400 |

**Wrong guesses:** that a large `like` document exhausts a gateway's heap (the step limit and the reservation of request memory prevent it), and that an aggregation can name a derived column such as `.bitsx` and get 500.

## Seen and not changed

- An accepted document with 30,000 ideographs under `Any-Latin` still took 2.5 s to save and 5.4 s more to become searchable, with the cheap JVM options of a small machine.
- A dynamic template's `copy_to` does not copy an unmapped field inside a `nested` object, and a search of the target gets no error.
- `HEAD /absent?ignore_unavailable=true` gets 200. It was not compared with OpenSearch.

**Not tested:** API keys, several regions, mixed versions, and points in time other than scrolls.
