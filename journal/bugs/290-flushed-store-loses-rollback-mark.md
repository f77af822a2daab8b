# 290. A rollback lost its mark if the store was flushed before the first epoch

**Found by** an independent model tester, from the lead of [269](269-lagging-node-leads-after-rollback.md).

**How it showed.** The first leader after a rollback died between Raft's first entry and its epoch, and the other log nodes restarted with SIGTERM. No epoch was marked, and a region served a deleted document.

**Cause.** A leader marks its epoch if terms were skipped since the last one. After a restart, it took that epoch's term from the store's Raft position, which an entry without records also advances.

**Fix.** The store keeps the term of the last entry with records (`AppliedState.epochTerm`), so checkpoints have it too.

**Tests.** `HomeRoleTest.suspectsARollbackAfterAFlushBetweenTheSkipOfTermsAndItsEpoch`.

**Cost.** One component of the store's `progress`. 0.3.0 omits it, which reads as 0. That can only add a mark, so it needs no cluster version.

**Rejected.** Holding the store's position back until the epoch: checkpoints and the purge of the log rely on that position. An explicit cause in `Epoch` would not have helped, because the epoch did not exist yet.
