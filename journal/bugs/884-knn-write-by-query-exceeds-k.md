# 884. A write by query with `knn` wrote more or fewer than `k` documents

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** `k: 1500` updated 1,000 to 2,500 documents. Scrolls had the same fault.

**Cause.** Each page ran the approximate search again, on any replica. Among equal vectors, the candidates were also cut off by doc id, which differs between replicas.

**Fix.** In a point in time, and so in a scroll and a write by query, `knn` is exact: it scans every partition that its bound does not exclude. Candidates are ordered by a similarity that is summed in doubles, and then by the position of their write.
Vector instructions sum in an order that depends on the processor and the compiler, so their result only preselects.

**Rejected.** Listing the neighbors in the request, as for [885](885-knn-subsearches-mix-replicas.md). A scroll would have to store `k` ids per shard, and a delete should remove the nearest documents, not approximate ones.

**Cost.** Each page of such a search reads the quantized vectors of up to the whole shard. It applies from cluster version 0.5.

**Test.** `NeighborConsistencyTest.snapshotSearchFindsTheExactNeighbors` and `earliestWritesWinAmongEqualVectorsInAnyDocumentOrder`.
