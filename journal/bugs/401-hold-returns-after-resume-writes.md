# 401. The write hold returns after `resume-writes`

**Found by** an independent model tester, in the fix of [299](299-write-after-lost-disks-revives-document.md).

**How it showed.** Home's disks were rolled back. One region had the lost writes, and the other followed home. The operator ran `resume-writes`, and did not yet re-seed.
Each of three later power losses of home, with intact disks, began a new hold, and writes got 429.

**Likely cause,** by reading. While its last probe of home has failed, a relay reports a mismatch if any source conflicts with it (`ReadPointService.getRegionStatus`).
A relay that follows home then reports current positions, which exceed `knownLossSeqNo`, as lost.

**Fix.** A relay sends no report while it has a conflict that no probe has confirmed. A report without the mismatch would pass lost positions for current ones.

**Test.** `ServedHistoryTest.reportsNoMismatchToHomeForTheConflictOfAnotherRegion` shows the false report. The power losses were not repeated on real processes.
