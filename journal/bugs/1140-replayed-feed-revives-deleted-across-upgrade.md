# 1140. After the upgrade from 0.4.0, a replayed feed revives a deleted listing

**Found by** an independent model tester of the fixes of writes and feeds, on real processes.

**How it showed.** "Upsert, delete at external version 101" was saved by 0.4.0, and replayed during or after the upgrade. The replay got 201 and 409, and the id stayed live. 0.4.0 ends with the id deleted.

**Cause.** The fix of [968](968-retried-delete-removes-relisting.md) has two halves: 410 for the unversioned upsert, and 409 for the repeated delete. Only the first waited for cluster version 0.5, and it applies only to later tombstones.

**Fix.** Below cluster version 0.5, the repeated delete passes, as in 0.4.0.

**After the rise.** An id whose tombstone was older still got 201 and 409. Now a versioned delete of cluster version 0.4 gives the 410 too. Release 0.4.0 did not record where that version began, so `VersionRules` takes the earliest index,
generation or epoch that has one of its features. For a cluster that began under 0.4.0, that is at most its first index. A tombstone at version 0 is exempt, because a null row of `load` left it.

**Cost.** An id that was deleted with a version under 0.4.0 must be relisted with one.

**What remains, and why no fix is possible.** A tombstone of cluster version 0.3, or one that precedes all such evidence, is stored alike after an unversioned and a versioned delete. Take two histories with the same tombstone at version 2:

- An unversioned feed has created and deleted the id, and now relists it. The manual promises 201. Under `skip_writes_to_deleted`, a refusal would be a silent `noop`.
- A feed has upserted the id and deleted it with version 2, and now replays the upsert.

Home sees the same state and request, so it saves both. The delete at version 2 that follows is then either that replay, or a late retry which must spare a confirmed relisting (968). It gets 409, which loses nothing.

**Tests.** `WriteRulesTest.refusesAReplayedUpsertAfterAVersionedDeleteOfTheLastRelease`.
`WriteRulesTest.refusesAReplayedUpsertAfterAVersionedDeleteOfAnyRelease` is the expected failure.

**Second reading** of the argument that no fix is possible, by an independent model. Holds.
