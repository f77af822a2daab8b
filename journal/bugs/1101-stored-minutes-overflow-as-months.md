# 1101. A stored retention of many minutes overflowed as months

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** With `deleted_retention: 10080M` from 0.4.0, deleting the index got 400. No release had it.

**Cause.** The fix of [1002](1002-month-retention-purges-after-minute.md) counted nanoseconds, which end at 292 years.

**Fix.** Months are capped at 100 years.

**Test.** `MonthUnitTest.retainsForMonths`.
