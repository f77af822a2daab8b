# 1261. The load that `load` advised merged a row again, over a later write

**Found by** an independent model tester of the operator's tools, on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it, and it is in no release.

**How it showed.** A first load lacked the directories of `recover`. It saved a reservation, and advised to load again with `--backup` and `--exports`. A client cancelled the reservation, and the second load restored it.

**Cause.** Only a file beside the exports told that a load had run before. The fix's author had seen this case, and dismissed it as rare.

**Fix.** Home records the start of the first load after the hold, with or without those directories (`ChangePositions.lateLoadSeqNo`).

**Test.** `BackupIT.recoversTheWritesAfterABackupInOneCommand`.

**Cost.** One catalog record for each index. The second load only names the fields of a document that was written in between.

**Replaced** by the [replay of home's log](../merging-two-homes.md), which has neither that record nor that cost.
