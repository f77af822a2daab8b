# 1361. An abandoned "delete, then index" recreated a document after its confirmed delete

**Found by** an independent model tester of the fix of [1010](1010-abandoned-bulk-revives-deleted.md), on real processes.

**How it showed.** A feed sent `[delete X, index X]` to a distant gateway, and its connection broke. It repeated the bulk at home and then deleted X. The abandoned bulk arrived, and X was live again, in 10 of 10 trials.

**Cause.** A delete needs no lease from after another request's tombstone. The abandoned delete replaced that tombstone with its own, and `LeaseRules` exempted the index operation, because it followed a record of its own request.

**Fix.** Every operation records in its request the overtaking tombstone that it finds. An operation that recreates a document waits for a lease from after it, whichever tombstone is now the latest.
`WriteTimeline` now carries that tombstone forward with each write to the document.

**Rejected.** Making the delete itself wait. A bulk of only deletes would pay a round trip, and a delete would use up the request's one wait.

**Cost.** One more round trip for a request that deletes an id just deleted by another request, and then recreates an id that it has deleted itself. Not measured.

**Tests.** `WriteLeaseTest.recreatesNoDeletedDocumentAfterItsOwnDelete`, and `NO_DELETE_HISTORY` in `models/write_resend.pml`.
