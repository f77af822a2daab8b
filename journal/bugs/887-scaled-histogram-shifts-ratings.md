# 887. A histogram of a `scaled_float` counted values in the bucket below

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** With a factor of 10 and an interval of 0.1, 18 of 41 buckets were wrong.

**Cause.** In doubles, 0.3 / 0.1 is below 3.

**Fix.** For a `scaled_float`, the value, the offset and the interval are first scaled to integers. Bucket filters and `hard_bounds` use the same count. The keys keep OpenSearch's rounding, such as 0.30000000000000004.

**Test.** `RankingTest.histogramOfAScaledFloatCountsEachValueInItsOwnBucket`.
