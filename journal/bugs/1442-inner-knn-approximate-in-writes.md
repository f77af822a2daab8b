# 1442. A write by query deleted a non-match if a `knn` was in the filter of another

**Found by** an independent model tester of clients, on real processes.

**How it showed.** With 20,000 vectors near a subspace of 8 dimensions, 3 of 400 scrolls of `knn(style, filter: knn(photo))` differed from the exact 10. `_delete_by_query` deleted one non-match and kept one match.

**Cause.** The fix of [884](884-knn-write-by-query-exceeds-k.md) reused the list of clauses to execute, which omits a clause in the filter of another. Three more places had a gap of this kind, found by reading:

- A clause with too many hits to list became exact, but not the clauses in its filter.
- The `filter` of `hybrid` did not reach an inner clause, which then left fewer than `k` hits.
- A `knn` in that `filter` was copied into each subquery, and each copy could find other neighbors.

**Fix.** `NeighborClauses.listAllClauses` walks the whole body, at any depth, and serves every rewrite that does not execute a clause. A `knn` in the `filter` of `hybrid` is exact.

**Cost.** Each such clause reads the quantized vectors of up to the whole shard. Not measured.

**Tests.** `NeighborConsistencyTest.makesClausesExactAtEveryDepth`, `hybridChoosesNeighborsAmongTheMatchesOfItsFilter` and `everyCopyOfAClauseInTheFilterOfHybridIsExact`. The clause with too many hits shares the code of the first, and has no test of its own.
