# 152. A shard that the point has passed stalls the other indexes during its backfill

**Found by** an independent model tester of the read point.

**How it showed.** A shard was backfilling from an old disk. After a cut of 7 s, the other indexes stood still, with 83 s of lag and rising.

**Cause.** A regression of the fix of [bug 73](073-read-point-passes-a-restarting-shard.md). A catch-up waited for any backfilling replica that held a tick, on the guess that it could replay to the point.

**Fix.** That rule is gone. A replica that had the point has committed it, and is awaited because it holds it.

**Tests.** `CandidateSelectorTest.doesNotWaitDuringACatchUpForABackfillOfAShardThatThePointHasPassed`, and `readpoint_passed_shard_stalls_other_indexes.py`.

**Cost.** None known.
