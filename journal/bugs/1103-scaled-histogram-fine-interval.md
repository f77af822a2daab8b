# 1103. A histogram interval finer than the scale still shifted values

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** With a factor of 100 and an interval of 0.035, 284 of 286 buckets were wrong; 0.4.0 had 168.

**Cause.** The fix of [887](887-scaled-histogram-shifts-ratings.md) scaled 0.035 to 3.5000000000000004.

**Fix.** The factor is raised by the power of ten, up to a million, that makes the interval and the offset integers too.

**Test.** `RankingTest.histogramOfAScaledFloatIsExactForAFinerInterval`.
