# 48. Nested `minimum_should_match` costs 3^depth

**Found by:** an independent model tester of extreme inputs.

**How it showed:** Eight searches of depth 30 with `timeout: 1s` never ended, and stopped the region's reads.

**Cause:** To choose a lead, `DisjunctionPlan` opened every clause three times, and opening never checked the deadline.

**Fix:** Only the outer two such plans choose a lead. Deeper ones open their clauses once and count matches. Every opening of
a matcher or scorer checks the deadline and counts as working memory. That bounds a second exponential case, found by
reading: `min_score` nested in `should` clauses, which now gets 400 once its matchers exceed the search's memory.

**Tests:** `SearchBudgetsTest.answersDeeplyNestedMinimumShouldMatch` and
`refusesNestedMinimumScoresThatMultiplyTheirMatchers`; the script `stress_nested_minimum_should_match`.

**Cost:** A third level that has to lead tests every document. Not measured.

**Rejected:** Sharing one matcher between the lead and the count: a matcher has one position, and either leads or tests.
