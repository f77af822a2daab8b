# 1021. `recover` omitted the writes that were saved during an unfinished re-seed

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** Home was lost a second time before a region had switched. `recover --allow-missing-deletes` exited with 0, and a sale and a delete that the relays held were gone.

**Cause.** The read point was of the first history and the logs of the second, so the export skipped every log without a message.

**Fix.** A log whose re-seed supersedes the read point, and which home lacks, is the export's tail. A relay's log has a gap before the re-seed, so that export needs `--allow-missing-writes`. Without it the hold stays.

**Test.** `IndexExportTest.exportsTheLogOfAReseedThatTheRegionHasNotFinished`; `HistoryTest.sharesNoWriteAfterABackupThatWasRestoredTwice`.

**Cost.** None.

**The first remainder, fixed later.** A relay restarted at its source's newest tick, so the writes of a re-seed's first seconds were only in unfinished replicas, which cannot be searched. For 60 s after a re-seed, a source now restarts each relay directly after it (`Publisher.findReseedStart`). That costs the replay of those seconds. `RelayTreeTest.keepsTheWritesAfterAReseed` shows it.

**The limit.** The export still needs `--allow-missing-writes`, because no log shows whether home took writes between its restore and the re-seed.

**A mistake found on the way.** Two restores of one backup share the skipped positions, among which a copied index has its id. The second recovery would have taken that index for one that home had deleted.

**The second remainder,** found by an independent model's reading of the fix. A region that returned over 60 s after the re-seed had later writes only in unfinished replicas. So had one whose source had restarted, which forgot the start point.
The time limit is gone: a source restarts a relay directly after the re-seed whenever its log retains that position, and reads the start point from its segment after a restart (`ReseedReplay`). `RelayTreeTest.keepsTheWritesAfterAReseed` has both cases.

**Its cost.** A late region replays the log since the re-seed before it switches, up to `channel.retention_bytes`, as after any other cut. A region whose source no longer retains the re-seed has a gap, also as after any other cut, and `recover` names it.
