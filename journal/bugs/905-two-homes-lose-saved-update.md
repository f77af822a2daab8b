# 905. Both homes confirmed writes during the cut, and `load` rejected the old home's `sold`

**Found by** an independent model tester, on real processes.

**How it showed.** The cut-off old home marked a listing as sold, and the new home incremented its counter. `load` kept the counter and rejected the row. It also rejected rows that `recover` had already loaded, if their documents had been written since.

**Cause.** A row and home's document are two states. Neither shows which fields its side has changed.

**Fix.** [A three-way merge](../merging-two-homes.md), whose base is the backup with the exports that `recover` has loaded. Home records their directories, so `load` needs no option on a machine that has them.

**Test.** `RowMergeTest`; `BackupIT.recoversTheWritesAfterABackupInOneCommand`; `operator_two_homes_lose_saved_update`, unchanged.

**Cost.** The catalog has `lastRecovery`. A merged row takes one read at the leader and one conditional write, and each 64 MB of such rows one pass over the recovered export. The backup and the exports must be kept until the old home's writes are loaded; without them, `load` rejects those rows and says what it lacks.

**Second reading,** by an independent model. After an interrupted first load, or one without the directories, a counter update made the next load reject `sold`: the original symptom. Home recorded only where the first load had begun, which also covered rows that it had not reached.

**Fix of that remainder.** Each put of a load has a mark in home's log, where the next load looks for it. `LogNodeExportTest.mergesARowWithACounterUpdateAfterAnInterruptedLoad` and `DocumentHistoryTest.doesNotUndoAWriteAfterAnEarlierLoad` show it.
