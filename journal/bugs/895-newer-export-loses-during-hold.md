# 895. During a hold, an older export's rows won over a newer export's

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A region with a later `sold` reconnected after the first load. The load of its export rejected that row as "written again", although no client had written.

**Cause.** A row replaced only writes through the shared position. Versions decided only for the export of a log node, and only once the hold had ended.

**Fix.** If the index has only rows of exports after the shared position, versions decide through home's current position, for any export. `writeSeqNoBound` and a scan for the earliest write prove that, so it also holds after `restore --skip-exports` and a rollback. The range of an ended hold applies to every export too.

**Test.** `ExportTargetTest.replacesTheRowsOfAnotherExportUnlessHomeHasOtherWrites`.

**Cost.** A repeated load scans the index's changes at home once.

**Rejected.** To trust every position of a hold that is in force: a hold that began without a restore can follow clients' writes.
