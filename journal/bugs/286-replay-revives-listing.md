# 286. A replayed feed revived a deleted listing

**Found by** an independent model tester.

**How it showed.** With `allow_recreate: always`, a bulk of an upsert and a delete with external version 101 was sent twice. The id ended live.

**Cause.** The repeated upsert recreated the id at `_version` 102, and the repeated delete got 409. A create did the same under `allow_recreate: true`.

**Fix.** The last external version of [285](285-update-consumes-external-version.md) stays 101, and records that a delete carried it. A delete with that version passes again
once an unversioned write has recreated the id.

**Considered in vain.** The second number alone is not enough: under `external`, 101 is not higher than 101. Refusing unversioned writes after a versioned delete
would break relisting by an upsert, which is the purpose of `always`.

**Tests.** `FeedReplayTest`: the example, and two properties over random feeds with rewinds.

**Cost.** A duplicate of that delete which arrives out of order, after an unversioned relisting, now deletes the listing. Home receives the same requests in both
cases; see [the design](../external-versions.md).

**Second reading,** by an independent model. The limit is unavoidable for these requests. In each row of the design's table, home receives the same bytes in the same order, and the two histories need different
results. Remembering the content of earlier writes would not help, since a real relisting or counter update can repeat it. Only the client can tell them apart.

But the remedy, an external version on every operation, is not open to a feed of partial updates: `_update` refuses one with 400. Accepting it there, under the rule of an index operation, would close that gap.
