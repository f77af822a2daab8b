# 286. A replayed feed revived a deleted listing, or reopened a sold one

**Found by** an independent model tester, and its remainder by an independent model tester of writes.

**How it showed.** With `allow_recreate: always`, a bulk of an upsert and a delete with external version 101 was sent twice, and the id ended live. A replayed partial update also outlived the versioned index operation after it, which got 409.

**Cause.** An unversioned write counts as new, and `_update` refused the external version that would mark it as a replay.

**Fix.** `_update` takes `version_type=external`. Home checks it before the merge, and stores it even if the source stays. After a versioned delete, an unversioned write cannot recreate the id.
[The table](../external-versions.md#the-rules-as-one-table) has all rules.

**What failed.** 0.4.0 let the repeated delete pass, which caused [968](968-retried-delete-removes-relisting.md). It had rejected today's refusal, because that breaks relisting by an unversioned upsert. A refusal is the lesser harm.

**Tests.** `FeedReplayTest`: three properties over random feeds with retries and rewinds, none with an excluded case. `WriteRulesTest.matchesReferenceModel`.

**Cost.** A versioned update is never a `noop`, so it always adds a record.

**Limit.** A feed that still omits the version of an update gets the old result; see [880](880-replay-keeps-outdated-content.md).
