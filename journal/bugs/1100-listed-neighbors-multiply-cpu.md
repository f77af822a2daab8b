# 1100. Listed neighbors cost six times an exact scan

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** With 12 shards, `k: 800` and 24 inner searches, a response took 5.8 s of CPU time, against 0.9 s for an exact scan. No release had it.

**Cause.** After the fix of [885](885-knn-subsearches-mix-replicas.md), each shard looked up the ids of all shards, in each of its segments.

**Fix.** The list is one binary text, and a shard decodes and looks up only the ids in its hash range.

**Wrong guess.** Restricting the lookups alone left 6.1 s. Most of the time went to writing and parsing a JSON object of 9,600 properties in each sub-search.

**Tests.** `ListedNeighborsTest` counts the lookups of 600 ids in 12 shards: 600, and 7,200 without the hash range. Only the tester's script measures the CPU time. `NeighborConsistencyTest` and `VectorSearchTest` check the results.
