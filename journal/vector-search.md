# Vector search beside ticks of 100 ms

2027-01-09. **Decision:** a vector is a binary doc value. Each index node builds, in the background, a cache of k-means partitions with one byte per dimension. The cache only excludes documents.
Liveness, the filter and the score come from the search's tick. [The manual](../docs/vectors.md) has the behavior.

**Recall@24 exceeds 0.95 on 1 million vectors, also under 3,000 puts/s. The target of half the CPU of Lucene's default HNSW is missed:** over the filters below, a search takes 2.3 times as much, and 2.6 times under those puts.

## How a search works

1. A segment of n vectors has 2√n centroids. A row holds a vector's residual from its nearest centroid as bytes, and the length of its rounding error.
2. In each round, every segment scans its next partition by the centroid's similarity. The errors of the row and of the query bound the row's similarity for certain. A row whose bound reaches the worst candidate is read from the doc values.
3. The rounds end once their later half has found no candidate, and 20 × `ef_search` matches have been compared. The search then scans each remaining partition that is wide enough to reach the candidates, such as that of an outlier under `innerproduct`.

Only step 3 is approximate. A filter is tested partition by partition until that has cost as much as listing its matches. With fewer matches than centroids, a segment reads their stored vectors.

## Options

| built | rejected | why |
| --- | --- | --- |
| Doc values, and a cache | Lucene's vector format (not built) | It builds the graph inside a flush or merge, at hundreds of microseconds per vector where the rest of a flush takes 24. The cost of the cache is that a restart loses it. |
| Partitions | Lucene's HNSW over bytes, as that cache (the first design) | Its candidates and edges had the rounding error of [bug 660](bugs/660-quantization-loses-neighbors.md). Its one thread indexed 1,900 vectors/s, less than the target's write rate; partitions take 19,000 to 33,000. Its searches also took twice Lucene's CPU time, on 300,000 vectors. |
| Exact scores in doubles, summed in order | Lucene's SIMD sums (not built) | Their rounding depends on the processor, and copies must give one score. |
| `hybrid` composed in the gateway | Fusion on index nodes (not built) | Ranks are then global, and the shard protocol is unchanged. The count's search executes each `knn` a second time. |
| A vector crosses the WAN in its JSON source | Binary floats (not built) | See below. |

## Measurements

[run.sh](vector-search/run.sh) generates **1 million** vectors of 256 dimensions in 1,000 clusters, under `l2`, in one shard. The filter is a price range that is independent of the vectors, and `k` is 24.
Times are CPU milliseconds per search, with the engines alternating in one process. The machine was overloaded by other work, so only the ratios carry over.

Tidemark's time includes parsing, thread handoffs and rendering, over 16 to 20 segments. It omits indexing and builds. Lucene's is of the query alone, with the narrowest beam that reaches 0.95, in one merged segment that gets no writes.

This is one run: two phases of 200 searches per filter, and one of 300 under 2,975 puts/s.

| filter keeps | Tidemark | under puts | lowest recall | Lucene | its recall |
| --- | --- | --- | --- | --- | --- |
| 0.1% | 3.1 to 3.2 | 3.4 | 1.000 | 0.9 to 1.0 | 1.000 |
| 0.3% | 5.3 to 5.4 | 5.6 | 1.000 | 3.2 to 3.5 | 1.000 |
| 1% | 6.4 to 6.6 | 7.2 | 0.992 | 8.6 to 9.2 | 0.998 |
| 3% | 7.9 to 8.0 | 8.9 | 0.991 | 3.0 to 3.3 | 0.960 |
| 10% | 7.4 to 7.5 | 8.8 | 0.991 | 1.2 to 1.3 | 0.987 |
| 30% | 7.0 to 7.1 | 9.7 | 0.979 | 1.2 | 0.986 |
| 100% | 5.1 to 5.2 | 8.8 | 0.970 | 0.3 | 0.963 |
| **sum** | **42 to 43** | **52** | | **18 to 20** | |

The first search of the shard, with no partitions yet, took 0.5 s, and the builds 30 s.

In earlier runs, the machine was slower. Each figure below sums the seven filters in one phase of 80 to 160 searches per filter, and a range covers several phases. Lucene's sum was 28 to 33 ms in each.

| change | sum before | after | lowest recall after | kept |
| --- | --- | --- | --- | --- |
| 2√n partitions for √n | 108 | 77 | 0.967 | Yes. The build takes twice as long. |
| Ending the rounds despite two late candidates, with √n | 108 | 66 | 0.922 | No |
| Reading few matches directly, and a longer warm-up, which were not measured apart | 77 | 68 to 76 | 0.970 | Yes: at 0.1%, 7.4 ms fell to 5.6. |
| [RaBitQ's sign codes](vector-search/sign-codes.patch) before the bytes, with √n | 102 | 82 to 93 | 0.983 | No |
| The same with 2√n | 68 to 76 | 66 to 68 | 0.967 | No: the gain is within the spread, and its bound is only probable. |

**Wrong guesses.** Scans looked bound by the memory traffic of the bytes, but a sixth of that traffic gained almost nothing. The branch-free compaction of the sign codes' loop was not the reason either: a branch changed nothing.

**Where the time goes,** in a profile with the sign codes: over a quarter to scanning rows, over a fifth to the filter, 15% to ranking the centroids, a tenth to stored vectors, and 16% to the search threads' work outside `knn`.
Every segment has its own centroids, and those of a small segment are fewer than the clusters, so its neighbors lie in late partitions and prolong the rounds of all. Centroids that a shard's segments share are the next thing to try.
Under writes, the widest gap is without a filter, where up to 10 s of new vectors are scanned in full.

`VectorRecallTest` has 19 distributions, such as outliers and tight clusters. With `-Dtidemark.vector.count=60000` and √n partitions, the lowest recall@10 was 0.97 at `ef_search` 1. With 40,000 and 2√n, all pass its limit of 0.95. Vectors without clusters were scanned almost in full.

## Vectors on the WAN

A price change is an attribute update, which neither sends nor indexes the vector. A put carries it as text. For 30 Gaussian vectors of 256 dimensions in one zstd block of level 3:

| elements | bytes per vector |
| --- | --- |
| Binary floats | 947 |
| Text with 4 decimals | 606 |
| Text with 8 digits | 1,273 |
| Text with 17 digits, as Python prints a float32 | 2,359 |

Binary would gain 25 to 60% for long literals, and lose for short ones. Attribute patches and `_verify` need the source byte for byte, so every node that decodes a batch would have to print each float as its client did. That was not built.

## Not done

- 2 million vectors were not measured: Lucene's graph did not finish within 350 s on six cores. Nor were real embeddings, or a real cluster under load.
- The delay of ticks during a build was not measured. No tick waits for one, and a build yields as a large merge does.
- Partitions are not stored, and a merge does not reuse those of its inputs. Searches scan its result until its build has finished.
