# 885. One `knn` response combined the neighbors of different replicas

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** Responses had empty `inner_hits`, short pages, and totals that contradicted their buckets.

**Cause.** `collapse`, `top_hits` and `hybrid` run several searches, and each executed `knn` again.

**Fix.** The gateway executes each `knn` once, and lists its ids and scores in the later searches (`NeighborClauses`). If `k` times the shard count exceeds the result window, the clause is [exact](884-knn-write-by-query-exceeds-k.md) instead.

**Cost.** One more round, and longer requests to the index nodes, against one execution of `knn` in place of several. It applies from cluster version 0.5.

**Test.** `NeighborConsistencyTest`, whose later searches read a replica with other neighbors.
