# 881. A bulk saved a later item after it had refused an earlier one

**Found by** an independent model tester of clients.

**How it showed.** A bulk with expensive analysis passed `write.queue_timeout`. An index operation got 429, and the delete after it was saved. The documented retry revived the listing.

**Cause.** After the timeout, `Sequencer.suspendRequest` refused the one item that needed a deferred check. The later items that were already in slices still executed.

**Fix.** `PendingRequest` notes its first 429, whatever caused it, and each later item gets the same result. A coalesced request is exempt, because its writes belong to different clients.

**Test.** `BulkRefusalOrderTest`; one of its eight seeds fails without the fix. Its first form, with a slow check just before the timeout, passed without the fix: one deferred check covers all later items in simulated time.

**Cost.** Items that would have been saved must be repeated.
