# Nested objects in one Lucene document

2027-01-09. **Problem:** a shop with variants needs "size M, in stock, under 30" to hold for one variant, and 0.3.0 only stored `nested` fields.

**Decision:** indexing version 4 indexes the values of all objects together, and writes the objects to one binary doc value (`NestedObjects`). A query derives a filter on the former (`NestedCandidates`),
and tests each remaining document against the latter (`ObjectScorers`). A query with one required clause needs no test.

Only this design was built, so the rejections are arguments.

| rejected | why |
| --- | --- |
| Lucene's block join | The update tables, the memory segment, the index sort and the live statistics all assume one document per id. |
| The object's ordinal as a term position | A range has no postings, so prices would still need a column. |
| Parsing `_source` for each candidate | It would read the description to test a size. |
| Scores from the statistics of documents | They would differ from OpenSearch's wherever a listing has several objects. A term's frequency in the combined field is instead the number of objects that have it, and `LiveTotals` sums it over live documents. |

## What had to follow

| trap | result |
| --- | --- |
| To the root, a `nested` field is a disabled object. A change of `variants.price` in a single object would have been an attribute update that indexes nothing. | `AttributeFields.isUnindexed` excludes it. |
| 0.3.0 accepts any definition below `nested`. | An unsupported field stays unindexed, and a query that names it gets the reason. A later release that supports such a type therefore needs a new indexing version. |
| Defining an analyzer could make such a field supported, and shift the ordinals of the others. | `DefinitionUpdate` then requires a rebuild. |
| Any change of the indexing version counted as exposing every hidden field, which would have restricted the rollback of each first rebuild. | Versions 3 and 4 differ only by hidden nested fields. |
| A node of 0.3.0 would index version 4 as version 3. | A generation gets version 4 only under the cluster version 0.4. |

## Checks

- `NestedComparison` ran 1,260 searches and 12 deletes by query on 6 seeds, with scores, and had no difference from OpenSearch 3.5.
- A local cluster of 0.3.0 was upgraded node by node. It refused the query while mixed and until the rebuild. Afterwards the hits of 3,000 documents equalled brute force, also after updates during the rebuild, and updates and deletes by query.
  That run found [bug 740](bugs/740-local-start-keeps-old-jvm-options.md). A new cluster gave the same after a restart and a wiped node.

## `more_like_this`

The gateway fetches a named document at the search's read point, and passes its visible source to the shards. Each selects terms by its live documents, so copies agree. Lucene's `MoreLikeThis` was rejected because its frequencies count deleted documents.
`SimilarItemsComparison` ran 300 such searches on 5 seeds without a difference. An earlier run had one: OpenSearch ignores a document in `unlike` if `like` has only texts. Tidemark applies it.

## Speed

[compare.py](nested-fields/compare.py) ran once on a quiet 32-core machine: one shard, one client, listings with 1 to 7 variants. Each cell is the range of three medians of 60 requests, in milliseconds, including HTTP.
The variant filter is "size, in stock, under about 30".

| search | 10,000 listings | OpenSearch | 400,000 listings | OpenSearch |
| --- | --- | --- | --- | --- |
| Variant filter and a word, by score | 2.3 to 2.9 | 2.4 to 2.8 | 5.2 to 6.2 | 5.3 to 6.2 |
| Variant filter and a category, by date | 2.5 to 2.8 | 2.6 to 3.1 | 4.6 to 4.8 | 4.3 to 5.4 |
| Variant filter alone, by date | 4.1 to 4.9 | 3.6 to 3.7 | **20.0 to 21.2** | 6.5 to 7.9 |
| Variant filter alone, exact count | **3.7 to 3.9** | 1.3 to 1.8 | | |
| Scored text in a variant | 2.5 to 2.7 | 2.3 to 3.0 | | |
| `more_like_this` by id | 3.0 to 3.3 | 3.5 to 4.2 | | |
| `more_like_this` by text | 2.0 to 2.3 | 2.8 to 3.2 | | |
| `path_hierarchy`, by date | 1.2 to 1.5 | 2.0 to 2.3 | | |
| `dictionary_decompounder`, by date | 1.7 to 1.8 | 2.8 to 3.2 | | |

The run reached its time limit before the empty cells. Loading the 400,000 took 28 s, and 30 s in OpenSearch. The totals differed in one of 1,180 searches by id. The selection among terms of equal weight would explain that, but it was not examined.

**Beside a selective clause the design only equals OpenSearch, and alone it is up to three times slower.** It was not profiled. By arithmetic, a quarter of the listings pass the combined filter and a quarter of those match, so each match costs four tests, each of which decodes
every object. Postings of object ordinals for the terms would remove most of those tests, and are the next thing to try. The effect on the marketplace mix was not measured; a search without these queries only gains one scan of its JSON tree for `more_like_this`.
