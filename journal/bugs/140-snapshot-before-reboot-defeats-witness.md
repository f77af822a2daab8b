# 140. Disks from before the last reboot defeat the witnesses

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** All log disks were restored from copies older than the last reboot. Home elected a leader and lost
the later writes, although each witness knew of them.

**Cause.** A witness was valid only if its incarnation number equalled the stored one. Here it was higher.

**Fix.** A starting node raises its stored number to that of its witness. A directory from `restore` has no number, and
still ignores the witness of an earlier restore.

**Tests.** `LogRestartTest.electsNoLeaderOnADiskFromBeforeTheLastRebootUnlessForced` and
`homelog_snapshot_before_reboot_defeats_witness.py`.

**Cost.** As for bug 108.
