# 1340. The second load that `load` advised applied a row again, over a later write

**Found by** an independent model tester of restore, on real processes. It is [1261](1261-second-load-reverts-later-write.md), reported again from a build before that fix.

**How it showed.** A first load without the directories of `recover` saved a reservation, a client cancelled it, and the second load restored it. That load also reported a missing increment for each number that the first had saved.

**Cause.** A load without those directories left no record, so the next one counted as the first.

**Fix.** That of 1261: home records the start of the first load. A document that is exactly its row is not named again.

**Test.** `BackupIT.recoversTheWritesAfterABackupInOneCommand`; `DocumentHistoryTest.doesNotUndoAWriteAfterAnEarlierLoad`.

**Cost.** That of 1261.

**Replaced,** like that fix, by the [replay of home's log](../merging-two-homes.md).
