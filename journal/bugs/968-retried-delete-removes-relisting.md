# 968. A retried versioned delete removed a relisting

**Found by** an independent model tester of writes. The fix of [286](286-replay-revives-listing.md) had caused it.

**How it showed.** The response to a delete at version 11 was lost. The seller relisted the id with `_create`, and the retry, which the manual calls safe, deleted that listing. 0.3.0 answered 409.

**Cause.** `VersionRules` let an equal delete pass on a recreated id, so that a replayed feed would end deleted.

**Fix.** That delete gets 409. The unversioned recreation itself now gets 410, because no server can tell it from a replay. [The table](../external-versions.md#the-rules-as-one-table) was written first.

**Considered in vain.** The 409 alone brings back 286. The 410 on every tombstone that looks versioned would stop unversioned feeds on data of 0.3.0, which stored `_version` as the external version.

**Tests.** `FeedReplayTest.appliesEachVersionedWriteOfAMixedFeedOnceAndInOrder` has a model without version rules and excludes no feed; it fails on 0.4.0. Also `recreatesAnIdAfterAVersionedDeleteOnlyWithAHigherVersion`,
`WriteRulesTest.matchesReferenceModel` and `trustsNoExternalVersionFromBeforeTheUpgrade`.

**Cost.** A client that deletes with a version must relist with one. The catalog has a new component. An id that was deleted before cluster version 0.5 can still be recreated without a version, by a replay too, and its repeated delete then gets 409.
