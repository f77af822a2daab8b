# 1510. A catch-up waited for a second copy that no node would restore

**Found by** a model reviewer, by reading the fix of [952](952-definition-change-blocks-restart-in-catch-up.md). Confirmed in a unit test; not run on real processes.

**How it showed.** After a gap, one replica of a shard had finished its backfill, and the other still served the old point. Home then rebuilt the index. Every index of the region stayed at the old point until the new generation was complete.

**Cause.** `CandidateSelector` ends a catch-up only with two copies. No node restores a replica of a generation that the latest catalog lacks, so the wait could not end. The fix of 952 only added one more way into that state.

**Fix.** The second copy of an ended generation is not awaited, like one that has moved elsewhere. The choice of a point affects no answer, so no model changed.

**Cost.** Until the cutover, that shard has one copy at the point.

**Test.** `CandidateSelectorTest.endsACatchUpWithoutASecondCopyOfAGenerationThatHasEnded`.
