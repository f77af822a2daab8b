# 662. After a rollback, the change feed showed a value that was hidden when it was written

**Found by** [an independent test](../daily-work-test.md), on real processes.

**Cause.** A region that has yet to switch also applies [the pending generation's filter](540-hidden-field-outlasts-first-cutover.md). For a past change, the feed applied only the filter of the generation that was active then.
After a rollback, the role `read` saw an overwritten secret in that region, but not in the region that had switched.

**Fix.** `ChangeCache.listMappingFilters` returns both filters, for the catalog of the change and for the current one.

**Test.** `ChangeCacheTest.listsTheFilterOfAPendingGeneration`.
