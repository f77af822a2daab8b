# 800. Every `value_count` got a 400

**Found** on main, 20 minutes after `70b378f0` introduced it. No release has it.

**Cause.** `HashSample` began to select its highest hash instead of sorting. A `value_count` has a sample of size 0, for which it selected the index -1.
The change had been tested only in the index module, which has no test of that aggregation.

**Fix.** An empty sample selects nothing.

**Test.** The `value_count` cases of `SearchPageTest` and `AggregationParametersTest`.

**Cost.** None.
