# 400. A failed write ended the detection of lost writes

**Found by** an independent model tester, in the fix of [299](299-write-after-lost-disks-revives-document.md), before its release.

**How it showed.** A retrying writer got 404 from an emptied home, which had no index yet. A region then reported the lost writes, but no hold began, although home had saved nothing.

**Cause.** `LostWriteDetector` stopped when it admitted a request, whatever the result.

**Fix.** It stops at the first successful result outside a hold.

**Test.** `LostWriteDetectorTest.beginsAHoldAfterAWriteThatFailed`.

**Cost.** A hold can now begin while the term's first requests are in flight. They are still saved, as they were without the hold.
