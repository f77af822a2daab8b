# 800. Every `value_count` got a 400

**Found** on main, 20 minutes after `70b378f0` introduced it. No release has it.

**Cause.** `HashSample` began to select its highest hash instead of sorting. A `value_count` has a sample of size 0, for which it selected the index -1.
Only the index module's tests had run before the change landed.

**Fix.** An empty sample selects nothing.

**Test.** `SearchPageTest.countsValuesAndDistinctValues`.

**Cost.** None.
