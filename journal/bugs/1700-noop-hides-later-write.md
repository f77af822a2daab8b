# 1700. An abandoned write replaced a later, confirmed update that changed nothing

**Found by** an independent model tester of writes, on real processes, and separately by reading for the remainder of [1010](1010-abandoned-bulk-revives-deleted.md).

**How it showed.** A listing was sold. A client sent `state: open` to a distant gateway and disconnected. It then sent `state: sold` at home, which was confirmed as `noop`. The listing ended open, in 10 of 10 trials.

**Cause.** A no-op has no record, so the document seemed unchanged since the abandoned write's lease.

**Fix.** `WriteTimeline` keeps the arrivals of the no-ops on the last 16,384 documents, and `LeaseRules` treats them like those of other writes. An older one counts for every document, which can only add a wait. The trial then reverted 0 of 10 listings.

**Cost.** About 2 MB on the leader, by calculation. An unversioned overwrite that a no-op has overtaken waits for a renewal. So does every one during whose transit more than 16,384 documents get no-ops. Not measured.

**Tests.** `WriteLeaseTest.replacesNoLaterUpdateThatChangedNothing`, also with an evicted no-op, and `NO_NO_OP_HISTORY` in `models/write_resend.pml`.
