# 660. `knn` misses almost every neighbor on some distributions (open)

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

**Cause, from the code.** `QuantizedVectors` rounds the difference of each vector, and of the query, from the segment's mean to bytes. The error grows with that difference, and an outlier moves the mean.
Once the error exceeds the distances between neighbors, the 1.5 `k` + 16 candidates of `NeighborSearch` are arbitrary. `ef_search` does not raise their number.

**Workaround, untested.** `search.vector_cache_ratio: 0`, or `cosinesimil` against outliers.

**A possible fix.** Compare the candidates' estimates with their exact similarities, and scan the stored vectors if the mean error exceeds the gap between the `k`-th and the last estimate.
Many equal vectors would also cause that scan, so its cost on a large shard must be measured first.
