# 973. The manual's rule selected the export of a deposed leader

**Found by** an independent model tester of the recovery leads, on real processes.

**How it showed.** A leader died with 1,440 uncommitted documents, and its successor saved two writes. The export with the highest `seq_no` was the dead leader's, and lacked both.

**Cause.** Raft orders logs by the last term first. `export` printed no term, and the manual compared only positions.

**Fix.** `export --data-dir` prints the term of the last record, and stores it in the first line. The manual selects by term, and then by `seq_no`. During a hold, home also compares epochs, and refuses a longer export that lacks the records of a reporting relay.

**Test.** `ExportChecksumTest.namesTheTermOfALogNode`; `RegionEvidenceTest.refusesALongerExportOfAnotherHistory`; `BackupIT.recoversTheWritesAfterABackupInOneCommand`.

**Cost.** None.

**The limit.** One disk cannot show that its leader was deposed, so the operator must compare the exports of a majority.
