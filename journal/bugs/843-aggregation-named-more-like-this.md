# 843. An aggregation named `more_like_this` could not contain that query

**Found by** [an independent model tester](../last-features-test.md), on real processes. No release had it.

**How it showed.** A `filter` aggregation of that name, with `like: {"_id": ...}`, got 400: "does not support an [_id] in this request".

**Cause.** The gateway finds the queries with Jackson's `findValues`, which does not search within a match, so it fetched no document.

**Fix.** It searches within a match that has no `like`.

**Test.** `MoreLikeThisTest.fetchesADocumentBelowAnAggregationWithTheNameOfTheQuery`.
