# 446. A search could test one layout's bits in another layout's rows

**Found by** reading `CachedSegment.findPaths`. No release has it.

**How it showed.** It was not seen in a run. A build that packs another field replaces a segment's table, also for running searches. If that happened between the openings of two clauses,
the planner joined both into one test of the first table. The search then had wrong hits, or failed. `ShardEquivalenceTest` cannot see this, since it builds paths only between searches.

**Cause.** The planner assumed that a segment has the same rows throughout a search. A range clause also took its codec from one call and its rows from another.

**Fix.** A clause takes its codec, rows and copies from one `PathVersion`, and two clauses are joined only if their rows are the same.

**Rejected.** Pinning one version for each search and segment. All searches of a tick share the segment's object, so every reader of a column would need the search's context.

**Test.** `RowPlanningTest.intersectsClausesThatWereOpenedBeforeAndAfterANewLayout`. No test replaces the table between the range clause's two calls.

**Cost.** One comparison for each clause.
