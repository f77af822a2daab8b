# 894. `recover` ended the hold although a region newer than the backup had later writes

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A region was added after the backup, and home was destroyed. `recover` ran through that region, exited with 0, and loaded nothing.

**Cause.** The leader dropped the reports of regions outside the restored topology, and `recover` read only that topology.

**Fix.** [The hold ends only on evidence](../write-hold.md#the-end-of-the-hold). The leader keeps every report. It also awaits the region of the request's gateway, and each region that the exported catalog names.

**Test.** `RegionEvidenceTest.keepsTheHoldForARegionThatTheBackupLacks`; `models/write_hold.pml` with `BACKUP_REGIONS_ONLY`.

**Cost.** That of [893](893-recover-trusts-first-report.md).

**The limit.** If such a region alone has later records and is unreachable, nothing names it. Only a backup after each change of members covers that.
