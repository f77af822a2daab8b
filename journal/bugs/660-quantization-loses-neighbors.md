# 660. `knn` missed almost every neighbor on some distributions

**Found by** [an independent test](../daily-work-test.md), on real processes, in two runs.

Each index had one shard of 3,000 vectors, and was rebuilt once. The queries had `k` 10 and `ef_search` 10,000. The first one scans the stored vectors, and found all 10 neighbors in every case.
Ten more began 2 s later, on the quantized copy.

| vectors | space | recall of the later queries |
| --- | --- | --- |
| Random unit vectors of 64 dimensions | `l2` | 1.00 |
| The same, and one vector with 10⁴ in every element | `l2` | 0.19 |
| The same, and one vector with 10⁶ in one element | `l2`; `innerproduct` | 0.02; 0.05 |
| The same, after that one was deleted | `l2` | 0.01 |
| 64 elements from 0 to 255, and a query of norm 1 | `innerproduct` | 0.08 |
| Latitude and longitude around three cities, with a standard deviation of 0.1 | `l2` | 0.06 |

**Cause.** Each vector, and the query, was rounded to bytes relative to the segment's mean. The error grew with the distance from that mean, which an outlier moves.
Once it exceeded the distances between neighbors, the 1.5 `k` + 16 candidates were arbitrary, and so were the edges of the graph.

**Fix.** A rounded vector no longer selects a candidate. Each one stores its rounding error, which bounds its similarity to the query, and a search reads the stored vector of every row that the bound does not exclude.
Bad rounding thus costs time, and no recall. [Partitions](../vector-search.md), which are built from the stored vectors, replace the graphs.

**Test.** `VectorRecallTest` has the distributions above and 13 more, each with a filter and after the deletion of the outlier. Without the fix, 12 of the 19 miss its recall of 0.95.
