# 26. An export lacked tombstones, a late load outranked newer writes, and a region can mistake a restored history

**Found by** a model reader of the project's own documents, which listed four gaps as limits.

**How it showed.** On real processes, an id that was created and deleted after the backup could be created again, and a loaded row
replaced a write that the restored home had confirmed. The other two gaps were not reproduced.

**Cause.** Replicas keep no tombstones. Versions continue from the backup's in both histories, so they cannot order the writes of
the two.

**Fix.** `DeleteScan` reads the deletes from the relays' logs, and `export` joins what the relays have. Each row carries
`if_max_seq_no` with the last shared position, so any write of the recovered home wins, and the row is rejected by line. A write
whose result is already stored is a no-op, so a load can be repeated.

**Expired tombstones.** An id that was created and deleted between the backup and the start of the relays' logs is stored nowhere, and
the gap is indistinguishable from one of overwritten edits. `export` used to mention that and exit with 0. It now fails, unless home
still has that part of the history or the operator passes `--allow-missing-deletes` (`operator_export_lacks_expired_tombstone`). So a backup that is older than
the retention needs the option. An archive of tombstones on each relay was not built: a relay that was replaced, or a region that caught up by a
backfill, would still have gaps, so `export` must fail in any case.

**Tests.** `BackupIT`; the script `operator_export_tombstones_and_late_load`, also with `--no-log`.

**Cost.** A relay decodes its log since the backup once per exported index. While the logs reach that far, `export` no longer
looks up every id of the backup. Not measured.

## A region followed a restored history

**How it showed.** This needs one lost disk, not two as first thought. One relay had stopped before the backup, one was wiped, and the third was down. The first two
followed the restored home, and a deleted document was found again (`readpoint_region_follows_restored_history.py`).

**Cause.** A relay entered a new epoch with the consent of one peer. That covers the read point only if neither has lost it.

**Fix.** The first relay to pass a restore needs the status of every active voter, or a read point from before the restore, which it has read after learning of
it. `History.findRestoreSeqNo` knows a restore by the exact length of its epoch, so no format has changed.

**Tests.** `RestoredHomeTest`, and `ServedHistoryTest.knowsARestoreToBeLosslessOnlyFromAnEarlierReadPoint`.

**Cost.** After a restore, a region that has both a dead relay and no read point waits until that relay is started or replaced.

**Tried in vain.** At first every region needed all three relays. An independent model tester showed that one dead relay then froze a healthy region after a
restore that had lost nothing (`readpoint_dead_relay_blocks_restored_region.py`).

**Limit.** If every disk that knew the later writes is lost, nothing can object. And a home on rolled-back disks opens an epoch like any other, so there the same
three faults still suffice. To the two relays, that run equals one without a loss, in which they must resume.
