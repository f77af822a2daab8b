# 21. After a lost majority, `export` and `load` revived or deleted documents

**Found by** an independent model tester of the operator's procedures.

**How it showed.** With a backup older than the survivor's log, 20 of 20 deleted documents came back. With a backup of the
recovered home, the file omitted most of the region's writes and deleted all that home had saved since. Every exit code was 0.

**Cause.** `export` assumed that the backup is both a prefix of the region's history and home's exact state, and compared bare
positions. It guessed a delete's version as the backup's plus one, and `load` counted the resulting conflict as no error.

**Fix.** `GET /_history` gives the epochs of the region and of home, and `History.findCommonSeqNo` the position at which two
histories part. The export begins at the lower of the positions that the region shares with the backup and with home. The file's
first line holds the region's epochs, so `load` finds the shared position again, and sends it with each row as the new write
condition `if_max_seq_no`. Deletes come from the relays' logs with their real versions (bug 26). A delete that is derived from the
backup has no version, and only that condition. A conflict is now a rejected row.

**Tests.** `HistoryTest`, `WriteRulesTest.replacesNoWriteAboveIfMaxSeqNo`, `BackupIT`; the script
`operator_export_after_lost_majority`, which is the only test of an export after a lost majority.

**Cost.** Two endpoints, one relay request, one write condition and a header line. `export` and `load` need a cluster of this
release. See bug 145.

**Tried or considered in vain.** Refusing a backup that is no prefix would pass the script, but leaves the operator no way to
rescue the writes. Letting `load` read each document first and write with `if_seq_no` cannot see tombstones, and cannot be
combined with an external version.
