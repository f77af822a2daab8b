# 466. A `noop` ended the detection of lost writes

**Found by** an independent model tester, on real processes, in the fix of [400](400-failed-write-ends-loss-detection.md). No release had it.

**How it showed.** Delete a listing, cut the other region off, and roll home's disks back to before the delete. Send an update that changes nothing, and heal the link.
The region reported the mismatch, but no hold began, although home had saved nothing. An update of the listing then won over the exported delete. With a failed update instead of the `noop`, the hold began.

**Cause.** `LostWriteDetector` took every result without an error for a saved write. That included a write that `skip_writes_to_deleted` skips.

**Fix.** Only a result with a record ends the detection (`WriteResult.hasRecord`).

**Test.** `LostWriteDetectorTest.beginsAHoldAfterANoop`.

**Cost.** None.
