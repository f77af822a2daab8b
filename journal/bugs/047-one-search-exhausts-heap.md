# 47. One search ends two of three nodes, in three ways

**Found by:** an independent model tester of extreme inputs.

**How it showed:** A date `format` of 100 kB on 20,000 doc values, a sort with a `missing` value of 1 MB on 10,000 hits, and
2,048 regular expressions each ended processes with `OutOfMemoryError`.

**Cause:** A hit was counted after it was built. Sort values and keys were not counted. Each regular expression was limited
by itself, and its transition table not at all.

**Fix:** Hits are counted as they are streamed, and a search's date format has at most 1,024 characters. `FetchBudget` now
also counts working memory: sort values, keys, matchers and automata. Above 3 MB that needs a permit for large reads, and
above one permit's share (150 MB by default) the search gets 400. For the expressions, see [50](050-regex-blocks-gateway.md).

**Tests:** `SearchBudgetsTest.countsSortKeysAndDocValueFieldsBeforeTheyAreBuilt` and
`boundsTheWorkOfAllRegularExpressionsOfASearch`; the script `stress_one_search_exhausts_heap`.

**Cost:** An addition for each collected hit. Not measured.

**Rejected:** A limit on the length of `missing`: real keywords of 32 kB in 64 columns do the same.
