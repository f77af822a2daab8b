# 205. An index's deletion moves the read point before any replica has reported

**Found by** the simulation, seed 3,000,858 on `ef892978`. Not shown on real processes.

**How it showed.** After a region's power loss, its relays published a tick past a cutover, although the new shard was not complete. Reads at such a tick get 503.

**Cause.** The fix of [184](184-delete-frees-no-space.md) let every deletion in the backlog move the point. A relay that has just recovered has no reports, so nothing blocked it.

**Fix.** A deletion counts only while a live node reports a replica of that index. Without one, it frees no space and ends no answers.

**Tests.** `CandidateSelectorTest.doesNotPassTheDeletionOfAnIndexBeforeAnyReplicaHasReported`. The seed passes. `point_advance.pml` has no deletions, and is unchanged.

**Cost.** A deleted index without a live copy gets 503 in place of 404 while no other index can advance either.
