# 1103. A histogram interval finer than the scale still shifted values

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** With a factor of 100 and an interval of 0.035, 284 of 286 buckets were wrong; 0.4.0 had 168.

**Cause.** The fix of [887](887-scaled-histogram-shifts-ratings.md) scaled 0.035 to 3.5000000000000004.

**Fix.** The factor is raised by the power of ten, up to a million, that makes the interval and the offset integers too.

**Remainder.** An independent model tester of clients found 12 of 1,000 keys one bucket low for a factor of 3 and an interval of 7e-7. A factor of 1.1, a tiny offset and a value beyond 2^53 after scaling failed too, so a higher power of ten would only have moved the limit.
Unless all three scaled numbers are small integers, a count within the rounding error of a bucket's start is now computed with `BigDecimal`. So is the start for `hard_bounds`.

**Cost.** Not measured. The integers remain as the fast path, because with an interval such as 0.25 many values are at the start of a bucket.

**Tests.** `RankingTest.histogramOfAScaledFloatIsExactForAFinerInterval` and `HistogramKeysTest`.
