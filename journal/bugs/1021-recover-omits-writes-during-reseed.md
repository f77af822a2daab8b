# 1021. `recover` omitted the writes that were saved during an unfinished re-seed

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** Home was lost a second time before a region had switched. `recover --allow-missing-deletes` exited with 0, and a sale and a delete that the relays held were gone.

**Cause.** The read point was of the first history and the logs of the second, so the export skipped every log without a message.

**Fix.** A log whose re-seed supersedes the read point, and which home lacks, is the export's tail. A relay's log has a gap before the re-seed, so that export needs `--allow-missing-writes`. Without it the hold stays.

**Test.** `IndexExportTest.exportsTheLogOfAReseedThatTheRegionHasNotFinished`; `HistoryTest.sharesNoWriteAfterABackupThatWasRestoredTwice`.

**Cost.** None.

**The first remainder, fixed later.** A relay restarted at its source's newest tick, so the writes of a re-seed's first seconds were only in unfinished replicas, which cannot be searched. For 60 s after a re-seed, a source now restarts each relay directly after it (`Publisher.findReseedStart`). That costs the replay of those seconds. `RelayTreeTest.keepsTheWritesAfterAReseed` shows it.

**The limit.** The export still needs `--allow-missing-writes`, because no log shows whether home took writes between its restore and the re-seed. A region that returns after those 60 s lacks the writes of its cut until it has switched, as after any long cut.

**A mistake found on the way.** Two restores of one backup share the skipped positions, among which a copied index has its id. The second recovery would have taken that index for one that home had deleted.

**Second reading** of the fix, by an independent model. Open. A region that returns over 60 s after the re-seed has later writes only in unfinished replicas, and the export omits them, although a region holds them. The flag is needed either way, so the operator cannot tell. Left to try: replay while the source retains the re-seed, or export from unfinished replicas. `RelayTreeTest.keepsTheWritesAfterAReseedIfTheRegionReturnsLate` is the expected failure.
