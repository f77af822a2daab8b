# 1002. `deleted_retention: 1M` purged a deleted index after a minute

**Found by** an independent model tester of the core, on real processes.

**How it showed.** The setting was accepted and shown as `1M`. 70 s after the deletion, the restore got 404.

**Cause.** Units are read in lower case, but in date math and calendar intervals `M` is a month.

**Fix.** In `deleted_retention`, `keep_previous`, `channel.retention_time` and `placement.replace_after`, `M` is 31 days, also in a stored value. A distance between dates refuses it. In a timeout it remains a minute. [1792](1792-upgrade-turns-replacement-minutes-into-months.md) has undone this for `placement.replace_after`.

**Rejected.** Refusing `M` everywhere would fail stored settings. Reading it as a month everywhere would turn `max_lag=5M` into no demand at all.

**Test.** `MonthUnitTest`.
