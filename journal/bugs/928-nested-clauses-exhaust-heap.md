# 928. One search with many `nested` clauses ended index nodes

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** A `filters` aggregation of 200 `nested` queries ended a node, if one document of the segment had 0.9 MB of nested values.

**Cause.** Each clause opened its own doc values, and Lucene gives each a buffer as long as the segment's largest value.

**Fix.** The clauses of a search share one reader per segment and path (`SharedObjectReaders`), which is opened again to go backwards, and lives only as long as their scorers.

**Wrong guess.** I first kept the readers in the searcher, but each weight has a searcher of its own. Both the test and the script still failed.

**Test.** `NestedMemoryTest.clausesShareTheBufferOfTheLargestValue`.
