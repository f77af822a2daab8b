# Text queries and score functions

2027-01-08. **Decision:** Lucene's `QueryBuilder` analyzes a text once, under a token limit, into a tree of terms and
phrases. `FieldGroup` translates that tree for one or several fields. Whatever depends on a shard's dictionary
(`cross_fields`, fuzzy terms, phrase prefixes) is rewritten to plain term, boost and phrase queries.

## Problem

`cross_fields` lost hits in three ways, each reproduced with at most four documents in `QueryResultsTest`.

- Lucene's `BlendedTermQuery` gives every field the highest document frequency. In a sparse field that exceeds the
  document count, so the inverse document frequency, and with it the score, is negative, and the hit is pruned.
- Graph queries were disabled, because a subclass of `QueryBuilder` made phrases in the first field only. The tokens of
  "ny, new york" then became required words.
- Keyword fields never joined a group, even under an explicit analyzer.

A `bool` with a repeated `must_not` clause matched nothing, because `BooleanQuery.getClauses` returns a set for that
kind of clause. A text of millions of words was cached as tokens before Lucene's clause limit applied, and a phrase
counts as one clause whatever its length.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Blended frequencies | Term queries with altered `TermStates`. A searcher that counts live documents ignores them, and any other executor would need a case for them. | BM25 is proportional to the inverse document frequency, so the blend is a boost. The test's scores equal OpenSearch's within 1e-6. |
| Several fields, prefixes, fuzziness | A `QueryBuilder` subclass for each. Its callbacks do not tell which token is the last. | One translation of the finished tree. |
| A phrase with multi-word synonyms | A disjunction of phrases ranks the longer synonym first. OpenSearch nests a span disjunction inside a span phrase; an ordered span tries only the shortest alternative at a position, so by its algorithm "old tv stand" misses "old tv set stand". | A span disjunction of whole phrases. It has the same terms, hence OpenSearch's scores, and misses nothing. |
| Expansions of a prefix or fuzzy term | Lucene's rewrites, in which terms of deleted documents use up `max_expansions`, so that replicas disagree. | Only terms with a live document. |
| Where limits apply | Compiling every query on the gateway too costs every search. | The parser enforces them everywhere; the gateway runs it for bodies over 8 KiB. |

## Facts found by asking OpenSearch 3.5

- A repeated entry of `fields` has its last boost, but the boosts of different patterns multiply.
- Only `byte` and `short` accept bounds beyond their type. `integer`, `long` and `float` get 400.
- The `boost` of a `function_score` goes to its inner query.

## Analysis components that can fail

Most new filters come from Lucene's factories, with an in-memory resource loader for inline word lists. Three kinds can
fail on a short text, where the earlier ones could only produce a term that is too long: regular expressions backtrack
or overflow the stack, shingles multiply lengths, and word delimiters after a filter that repeats tokens yield offsets
that Lucene's writer refuses. A replica must never be the first to notice, so such a filter declares an infinite
expansion, and home analyzes every value of its fields.

A timeout for regular expressions would let replicas disagree. RE2/J has no look-around, which the usual camel-case
pattern needs. So the text is first matched through a `CharSequence` that counts reads, at the cost of matching twice.
