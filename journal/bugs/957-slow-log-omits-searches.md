# 957. The slow log omits every `_msearch`, and searches whose client has left

**Found by** an independent model tester, on real processes.

**How it showed.** The slow log omits every `_msearch`, and searches whose client has left.

**Cause.** The response of an `_msearch` names no index, so `SlowSearches.recordSearch` returns at once. A cancelled read has no response at all.

**Fix.** Each read passes the name of its first index to `SearchTasks` when it starts. A search that is cancelled, or whose client has left, is recorded under the current catalog, with the status 400 or 499.

**Cost.** One read of the read point per such search.

**Test.** `GatewayRoleTest.recordsAMultiSearchAndASearchWhoseClientHasLeft`.
