# Vector search beside ticks of 100 ms

2027-01-09. **Decision:** a vector is a binary doc value, and its quantized copies and graphs are a cache that each index node builds in the background. They only select candidates.
Liveness, the filter and the score come from the search's tick. [The manual](../docs/vectors.md) has the behavior.

**Recall exceeds 0.95 at the measured size. The target of half the CPU of Lucene's default HNSW is missed:** over the filters below, a search takes over twice as much.

## Options

None of the rejected forms was built, so these are arguments.

| built | rejected | why |
| --- | --- | --- |
| Doc values, and graphs as a cache | Lucene's vector format | It builds the graph inside a flush or merge, at hundreds of microseconds per vector where the rest of a flush takes 24. Memory segments would need a second form anyway. The cost of the cache is that a restart loses it. |
| A graph search without the filter, in a beam that is wider by the sampled selectivity | A bit set of all matches first | The executor's filters test ascending batches, and listing the matches of a broad filter reads the whole segment. If under half of the expected results match, the search scans. |
| Exact scores in doubles, summed in order | Lucene's SIMD sums | Their rounding depends on the processor, and copies must give one score. |
| `hybrid` composed in the gateway | Fusion on index nodes | Ranks are then global, and the shard protocol is unchanged. The count's search executes each `knn` a second time. |

## Measurements

[VectorBenchmark.java](vector-search/VectorBenchmark.java) has **300,000** generated vectors of 256 dimensions in 1,000 clusters, under `l2`, in one shard. The filter is a price range that is independent of the vectors, and `k` is 24.
It rewrites 1,000 documents between rounds, and none during them. Each column is **one run** on three cores of a busy machine; a range covers its last three rounds of 100 queries. Times are CPU milliseconds per search.

Tidemark's time includes parsing, fetching and rendering, over 10 to 13 segments, some in memory. Lucene's is of the query alone, with a beam of 24, in one merged segment without deletions.

| filter keeps | byte codes | with sign codes | recall | Lucene, in the same run | its recall |
| --- | --- | --- | --- | --- | --- |
| 0.1% | 0.8 to 1.0 | **0.7 to 1.0** | 1.000 | 0.8 to 0.9 | 1.000 |
| 0.3% | 1.2 to 1.4 | **1.3 to 1.3** | 1.000 | 0.8 to 0.9 | 1.000 |
| 1% | 1.9 to 2.0 | **1.9 to 2.2** | 1.000 | 2.7 to 3.3 | 1.000 |
| 3% | 3.2 to 3.4 | **3.7 to 4.3** | 1.000 | 5.1 to 6.0 | 0.974 |
| 10% | 7.2 to 7.5 | **7.2 to 7.8** | 1.000 | 1.4 to 1.5 | 0.967 |
| 30% | 6.9 to 7.6 | **6.4 to 8.7** | 1.000 | 0.5 to 0.8 | 0.987 |
| 100% | 6.4 to 6.8 | **4.2 to 4.5** | 1.000 | 0.2 to 0.3 | 0.977 |

The graphs of 268,000 vectors took **142 s** on their one thread, beside searches, in both runs. At that rate, 2 million take 18 minutes after each restart or full merge. The first search scans the stored vectors with cold code, and took 0.5 and 0.7 s.

**A wrong guess:** the time at 3 and 10% looked like five cache misses per scanned row. `SignCodes` reads one line instead, and skips the rows that very probably lose. That gained a third without a filter, together with quantizing
smaller segments, and nothing at 1 to 30%. So that time is probably spent elsewhere, such as in listing the filter's matches. No profile at this size has checked that.

## Not done

- 2 million vectors, and searches under 3,000 writes/s, were not measured. Lucene's index of 1 million did not finish within 350 s on three cores.
- The delay of ticks during a build was not measured. No tick waits for one, and a build yields as a large merge does.
- The beam is tuned for no target: recall is near 1, where 0.95 would do.
- Graphs are not stored, and a merge does not reuse those of its inputs.
- A vector crosses the WAN as the JSON of its source, and not in binary.
