# 119. `_delete_by_query` reports success while a match remains

**Found by:** an independent model tester of the core.

**How it showed:** A match that changed after the first page was neither deleted nor counted as a conflict. By reading, a
refresh that timed out got 200.

**Cause:** That of bug 8: later pages read newer watermarks, and dropped the hits that had changed.

**Fix:** The pages of one snapshot still hold the old version, so its delete gets a conflict. A refresh that times out gets
504 with the saved position, as for other writes.

**Tests:** `DeleteByQueryTest.reportsAConflictForAMatchThatChangesBeforeItsPage`, which was written after the fix of bug 8,
and `reportsARefreshThatTimesOut`; the script `core_delete_by_query_hides_conflicts`.

**Cost:** None beyond that of bug 8.
