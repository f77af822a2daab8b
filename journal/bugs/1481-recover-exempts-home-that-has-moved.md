# 1481. After a move of home, `recover` did not await the backup's home

**Found by** an independent model, by reading. A unit test confirmed it; it was not run on real processes.

**How it would show.** Home moves after the backup, is lost, and is restored in a third region. The first home is now an ordinary region, and may have received the last writes. If it is silent, the hold ends without them.

**Cause.** The region that need not report was always the backup's home.

**Fix.** It is exempt only if it is also home at the end of the export. Otherwise every region must report.

**Rejected.** Exempting the later home instead. The operator has not declared that one lost by restoring its backup elsewhere.

**Test.** `SurvivingHistoryTest.awaitsTheHomeOfTheBackupIfHomeHasMovedSince`.

**Cost.** None beyond that wait. If no region has a record after the backup, nothing shows the move.
