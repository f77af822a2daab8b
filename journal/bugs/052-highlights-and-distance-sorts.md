# 52. Highlights and distance sorts ignore the timeout

**Found by:** an independent model tester of extreme inputs.

**How it showed:** Under `timeout: 1s`, a fuzzy query highlighted in 300 fields, and a sort by distance over documents with
20,000 points, each ran for over 20 s.

**Cause:** Without `require_field_match`, each field compiled and kept the query's automata. The loop over a document's
points and origins had no deadline check.

**Fix:** Those fields share one set of automata, the deadline is checked before each clause is compiled, and only fields with
a value get a highlighter. The distance loop checks the deadline, and reserves its array.

**Tests:** `SearchBudgetsTest.compilesFuzzyTermsOnceForAllHighlightedFields` and `stopsADistanceSortAtTheTimeout`; the script
`stress_search_ignores_timeout`.

**Cost:** Not measured.
