# 1422. The change feed compiled a changed definition on the transport's thread

**Found by** an independent model tester of the core, on real processes. It is a remainder of 937.

**How it showed.** An index with hidden fields and a consumer of its feed got 100,000 synonyms. Searches of another index then took 4 s, one got 503, and nodes counted as down.

**Cause.** `ChangePage.collectChanges` runs on the transport's control thread, and called `Schema.of` for the hidden fields.

**Fix.** It awaits `Schema.loadSchema`. `_analyze` already compiles on a worker.

**Cost.** None. The feeds of other indexes on that gateway still wait for the compilation when they fetch the batch with that catalog, on a worker.

**Test.** `ChangePollTest.compilesADefinitionWithHiddenFieldsOnAnotherThread`.
