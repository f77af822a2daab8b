# 886. The filter of `hybrid` applied after `knn`

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** A filter that selects 5% left 0 of 5 hits of the vector subquery.

**Cause.** The gateway wrapped each subquery in a `bool` with the filter.

**Fix.** The filter is also added to that of each `knn` in a subquery, at any depth.

**Test.** `NeighborConsistencyTest.hybridChoosesNeighborsAmongTheMatchesOfItsFilter`.
