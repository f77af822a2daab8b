# 880. A replayed feed of partial updates turned `sold` back into `open`

**Found by** an independent model tester of writes. **Open for feeds without versions.**

**How it showed.** The feed `{state: open}`, `{state: sold, location: {lat: 3}}`, `{location: null}` was replayed. It got 200, 400 and 200, and the listing was open.

**Cause.** The first update counts as new. Whether the second is valid depends on the stored source, and it fails as a whole. A script that assigns inside a cleared object, and `limits.max_document_bytes`, have the same effect.

**Fix.** With [an external version on each update](286-replay-revives-listing.md), the replay gets 409 three times and changes nothing. The manual now advises that.

**What remains, and why.** Without versions, the replayed `{state: open}` has the bytes of a new write, so home must save it. The second update could then only be saved in part, or with an invalid point. Refusing it the first time was considered: that would
withdraw partial points and nested assignments from every client, and no rule can foresee that a later update will leave too few bytes. The client does get the 400, and can send the whole document.
So no fix is possible while unversioned partial updates exist. Take the feed "set `state` to open", "set it to sold and add a long note", "remove the note, and add a long description". After the last, a new client may send the first two, with the same bytes and the same stored
source as a replay. The first must be saved, as any valid write is. The second exceeds `limits.max_document_bytes`, and must get 400 and change nothing. Refusing the first would refuse every update whose bytes were seen before, such as a second price of 50.

A third case remains too: a replayed unmapped `"sale.buyer"` lands beside the stored `"sale":null`, and the replayed null [does not clear it](288-update-keeps-other-spelling.md#unmapped-paths). Its fix [lost values](1111-dotted-key-moved-into-null.md), and was undone.

**Tests.** `FeedReplayTest.refusesAReplayOfUpdatesThatDependOnTheStoredSource`. The script `writes_unversioned_replay_keeps_outdated_content` and `PartialUpdateTest.clearsAnUnmappedDottedKeyAgainInAReplay` show the remainder, and are expected to fail.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for the limit on the size. It does not cover the reported case: refusing every partial point, and letting an assignment create its parent, was rejected for its cost only.
