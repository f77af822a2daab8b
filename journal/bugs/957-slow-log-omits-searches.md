# 957. The slow log omits every `_msearch`, and searches whose client has left

**Found by** an independent model tester, on real processes.

**How it showed.** The slow log omits every `_msearch`, and searches whose client has left.

**Cause,** by reading. The response of an `_msearch` names no index, so `SlowSearches.recordSearch` returns at once.

**Open.** No fix has been tried yet.

**Test.** `monitoring_slow_log_omits_searches`, which is expected to fail.
