# 1021. `recover` omitted the writes that were saved during an unfinished re-seed

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** Home was lost a second time before a region had switched. `recover --allow-missing-deletes` exited with 0, and a sale and a delete that the relays held were gone.

**Cause.** The read point was of the first history and the logs of the second, so the export skipped every log without a message.

**Fix.** A log whose re-seed supersedes the read point, and which home lacks, is the export's tail. A relay's log begins some time after the re-seed, so that export needs `--allow-missing-writes`. Without it the hold stays.

**Test.** `IndexExportTest.exportsTheLogOfAReseedThatTheRegionHasNotFinished`; `HistoryTest.sharesNoWriteAfterABackupThatWasRestoredTwice`.

**Cost.** None.

**The limit.** Writes between the re-seed and the start of the relays' logs are only in unfinished replicas, which cannot be searched.

**A mistake found on the way.** Two restores of one backup share the skipped positions, among which a copied index has its id. The second recovery would have taken that index for one that home had deleted.
