# 1140. After the upgrade from 0.4.0, a replayed feed revives a deleted listing

**Found by** an independent model tester of the fixes of writes and feeds, on real processes.

**How it showed.** "Upsert, delete at external version 101" was saved by 0.4.0, and replayed during or after the upgrade. The replay got 201 and 409, and the id stayed live. 0.4.0 ends with the id deleted.

**Cause.** The fix of [968](968-retried-delete-removes-relisting.md) has two halves: 410 for the unversioned upsert, and 409 for the repeated delete. Only the first waited for cluster version 0.5, and it applies only to later tombstones.

**Fix.** Below cluster version 0.5, the repeated delete passes, as in 0.4.0.

**Open.** After the rise, an id whose tombstone is older still gets 201 and 409. Letting that delete pass would remove a confirmed relisting (968), and the 410 would block the relisting of every id that 0.3.0 deleted, whose tombstones all look versioned. A fix to try: give the 410 in each index that is known to have been created under 0.4.

**Test.** `WriteRulesTest.matchesReferenceModel`, at cluster version 0.4. The script is the expected failure of the remainder.
