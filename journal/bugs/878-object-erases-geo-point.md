# 878. An empty object or an unknown key erased a geo point

**Found by** an independent model tester of writes, on real processes. The journal had listed it as a lead.

**How it showed.** Under `ignore_malformed`, `{"location":{}}` or `{"location":{"label":"shop"}}` got 200, and the document matched no geo query any more.

**Cause.** `GeoPointPatch` listed what to refuse, the keys of another notation, instead of what can merge.

**Fix.** An object that is no complete point merges only into a stored object that has all of its keys. Anything else gets 400, as it does without `ignore_malformed`. That also applies to a point under a second spelling of the path.

**Cost.** None. A malformed value for a key that the point has is still accepted under `ignore_malformed`, as in a whole document.

**Tests.** `PartialUpdateTest.refusesAnObjectThatWouldEraseAPoint`, `UpdateShortcutTest`.
