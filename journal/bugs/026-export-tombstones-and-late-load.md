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

**What remains.** Three cases, for which the information does not exist. (1) An id that was created and deleted between the backup
and the start of the relays' logs is stored nowhere; `export` names that position. (2) A region that has not reached a rolled-back
or empty home cannot know that a bare `min_watermark` belongs to another history. Skipping positions by the wall clock would help
an empty home, but a home on rolled-back disks does not know that it must. Asking home would end reads during a cut. (3) If two of
a region's three relays lose their disks, the third is down and every index node restarts, nothing that runs knows the region's
last second. That is the loss of a majority of a group's disks. Closing it needs a sync on each index node before each tick is
served, which was not tried.
