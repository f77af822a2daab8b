# 299: After lost log disks, a write before `load` revives a deleted document

**How it showed.** By reading the fix of [287](287-write-before-load-revives-deleted-document.md): only `restore` began a write hold. `LostWriteDetectorTest` shows a rolled-back home that saves a write although a region reports later ones.

**Cause.** Home cannot know by itself that its disks were emptied or rolled back. Only a region can tell it.

**Options.** An option of `bootstrap` and `--force-recovery` would miss the rollback that nobody noticed. Refusing writes while any relay reports a mismatch would let one stale relay stop a running cluster.

**Fix.** Until a leader that may have lost history accepts its first write, a report of another history begins the hold. After a possible rollback, that write waits for the reachable regions. `Catalog.knownLossSeqNo`
gives each loss one hold, so `resume-writes` is final.

**Cost.** After a reboot of most log nodes, writes wait for one report from each region, for at most 5 s of the term. Not measured.

**Limit.** If only a region that is cut off has the lost writes, there is no hold. Home cannot tell that from a power loss beside an ordinary cut, after which writes must resume. No Spin model covers the hold.

**The simulation** was not run before the fix landed, and seed 943 then stalled: the report with which it requests a re-seed began a hold, which its operator never ended. It now does.

**Second reading,** by an independent model, who reproduced the limit on real processes. That home accepts writes during the cut is unavoidable. That the deleted document returns for good is not:

- `load` could apply an exported delete over a later write of the recovered home if the index lacks `allow_recreate`. That write cannot be a relisting: with the delete, it would have got 404 or 410. The result equals that of
  a late delete. With `allow_recreate`, the same holds if the delete's external version is the higher one. Lost updates, such as one to `sold`, remain ambiguous.
- After the link has healed, home reports the mismatch, and still accepts writes to the lost documents. A hold could begin then, once for each loss, if the region's read point is in the lost history. One stale relay cannot publish such a point, but an old disk can hold one, so `knownLossSeqNo` must still apply.

The first is built for indexes without `allow_recreate`, and `BackupIT` tests it. The comparison of versions is not: exported versions need not be external ones, and then a lost delete after many updates would remove a real relisting.
The second is not built. By then home has accepted writes for the whole cut, so a hold would stop every writer and restore no order.

**A further reading,** by another independent model; not reproduced. After a 409, `load` repeated the delete without its version, also if that was the higher one.
If the index later got `allow_recreate`, a delayed write below that version could revive the id.

`85ceac89` closes that case, as a third independent model confirmed by reading. The first attempt keeps the version and has no bound on `seq_no`, so only a version conflict causes the unversioned retry.
The stored external version is then at least the exported one, and the retry keeps it. Either way, the tombstone has the higher one. `BackupIT` covers the retry; no test covers a higher exported version over a later write.

## The hold after a late report

An independent model tester showed on real processes that home kept saving writes after the region had reported its mismatch, and that `load` then kept them in place of the lost updates.

**Wrong guess.** That a late hold "restores no order". It does for every document that was not written during the cut, which is nearly all of them. And without it, nothing told the operator to export before a re-seed.

**Fix.** A report of lost writes begins the hold at any time and under any leader, if the latest possible rollback in home's history has had none (`LostWriteDetector.hasRollbackWithoutHold`). `knownLossSeqNo` still gives each loss one
hold, so an old relay disk cannot stop a home that has recovered, and a home that never rebooted is never stopped.

**Rejected.** Requiring a read point in the lost history. A write that only one relay has received was confirmed too.

**Cost.** Writes stop, and home's region answers 503, when a region returns with lost writes, possibly days after the rollback. If a single relay has them and its region follows home, only `resume-writes --skip-exports` ends the hold.
Requests that were admitted before the report are still saved.

**Tests.** `models/late_hold.pml`; `LostWriteDetectorTest.continuesWithoutAnUnreachableRegionUntilItReportsLostWrites`; `operator_rollback_without_hold_loses_update --after-report` on real processes.

## The writes before the report

Home has the same disks and messages after a rollback during a cut as after a power loss during a cut, and the brief requires writes in the second case. So it accepts them in the first. Such a write is resolved against a document
that lacks the lost update. At first `load` only named the document, exited with 1, and kept the hold, because no backup has the document as it was at the rollback.

An older backup alone cannot be the base of [the merge](905-two-homes-lose-saved-update.md): a field that changed after it, and that one side then changed back, would look unchanged on that side.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for accepting the writes. The merge is left to try: home can checkpoint its store in the first term after a possible rollback, and delete that once every region follows it. That is an exact base, as is a copy of the old disks.

**Fix.** Neither is needed: the rolled-back disks still have home's log. `load` [replays it](../merging-two-homes.md) from the document's last put, or from the older backup that `--backup` names, up to the rollback. The merge passes the hold like a row, but home does not count it as one, so no later export replaces it by its version.

**Tests.** `DocumentHistoryTest.takesTheBaseFromTheLogBeforeTheFork`; `LogNodeExportTest.mergesARowWithAnOlderBackupDuringALateHold`; `operator_rollback_without_hold_loses_update` on real processes.

**Cost.** A merge reads the log from that backup, or else all of it. If the log reaches back to neither, the row is named and stays in the file, like a true conflict. The manual asks for a backup within each retention period.
