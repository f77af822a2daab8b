# 9. Paging by a date or long omits documents without a value

**Found by:** an independent model tester of search.

**How it showed:** A scroll or `search_after` returned 150 of 1,000 flushed documents, and then an empty page.

**Cause:** The key of a missing long is `Long.MIN_VALUE`, which is also the initial threshold of `HitSelector`. Documents
that tied with `search_after` were counted as ties of the threshold, although they preceded the page, and after `size` of
them the rest of a sorted segment was skipped.

**Fix:** A tie with `search_after` is not counted. The other uses of the initial threshold only turn pruning off.

**Tests:** `SortValuesTest.pagesThroughEveryDocumentOfARunOfEqualValues`, which also failed for real values at both ends of
`long`; the script `search_paging_omits_missing_values`.

**Cost:** None beyond reading the documents that were skipped.
