# 874. The removal of a canary region revived `dynamic: strict`

**Found by** an independent model tester of a shop's week. A canary ended the old `strict`, and a document with the new field was saved. The region was removed and the rebuild aborted. `PUT _mapping` then added the field in place, and searches missed the document.

**Cause.** The active generations are the only record of a cutover, and the removal deleted it.

**Fix.** `RegionRemoval` refuses, with 409, to remove the only region that serves a generation which has ended a `strict` or hides a field; an abort would otherwise expose that field unconfirmed. It checks deleted indexes too, because their restore drops removed regions.
The removal also keeps the target generation if every other region first has to complete a missed one.

**Rejected.**
- Consulting the written paths under `strict`: the abort would still return to a mapping that rejects every update of the saved document.
- Storing the waiver in the catalog: a leader of 0.4.0 would drop it.

**Cost.** Another region must switch before such a region can be removed, even if that one is lost. An index that reached this state under 0.4.0 needs a rebuild.

**Tests.** `CanaryRegionTest.keepsTheOnlyRegionWhoseCutoverHasEndedStrictOrHiddenAField`, and the random test of [967](967-restore-revives-strict.md).
