# 108. A transient read error makes log nodes delete an intact Raft segment

**Found by** an independent model tester of the Raft log's syncs and reads.

**How it showed.** All log nodes started while reads of their open segment failed with EIO. All 200 saved writes were
gone afterwards.

**Cause.** Three mistakes. Ratis's reader throws a plain `IOException` both for a failed read and for some defects, and
our scan took either for a torn file. Under the policy `WARN_AND_RETURN`, Ratis did the same, and truncated the file.
And a node that heard from every member ignored its witness, which knew of the missing entries.

**Fix.**

- `SegmentScan` parses bytes that have been read whole, so a read error cannot reach it. The node truncates a torn tail
  itself, and Ratis runs with the policy `EXCEPTION`.
- A valid witness always sets the floors. It now also records what the node has itself confirmed, and no round lowers
  the floor below that. `--force-recovery` and the copy of another node's directory override it.
- Reading Ratis showed three more such paths, of which none was seen on real processes. If listing the storage directory
  fails, Ratis formats it; a second, unused directory in its configuration disables that. If `stat` fails on the open
  segment, it deletes the file as empty; a hard link now protects it during the start. It only logs a failed read of its
  configuration; the start now fails.
- The channel's log also truncated at a read error. A starting node now repeats the read for 30 s first. A running one
  still drops the records at once and fetches them again, because it would otherwise stall its subscribers.

**Tests.** `LogStorageTest`, `LogRecoveryTest.neverVotesBelowTheEntriesThatItsWitnessHasConfirmed`,
`SegmentLogTest.keepsItsRecordsThroughATransientReadErrorAtTheStart` and `raftsync_read_error_deletes_segment.py`. In
`log_restart.pml`, two old disks of three without a reboot now hold (355,901 states), and are violated under the former
rule, `ROUNDS_OVER_WITNESS`.

**Cost.** If all log disks are restored from snapshots without a reboot, home elects no leader until `--force-recovery`.
Before, it silently lost the later writes.

**Tried in vain.** The simplest rule, never to go below the witness's floor, can stop home for good
(`FIXED_WITNESS_FLOOR`). After a reboot that floor starts from the other nodes' logs, and can be a tail that its leader
then loses. Hence the second position in the witness.
