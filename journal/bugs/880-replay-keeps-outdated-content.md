# 880. A replayed feed of partial updates turned `sold` back into `open`

**Found by** an independent model tester of writes. **Open for feeds without versions whose update exceeds a limit or meets another shape.**

**How it showed.** The feed `{state: open}`, `{state: sold, location: {lat: 3}}`, `{location: null}` was replayed. It got 200, 400 and 200, and the listing was open.

**Cause.** The first update counts as new. Whether the second is valid depends on the stored source, and it fails as a whole. A script that assigns inside a cleared object, and `limits.max_document_bytes`, have the same effect.

**Fix.** With [an external version on each update](286-replay-revives-listing.md), the replay gets 409 three times and changes nothing. The manual now advises that.

Without versions, two rules make these updates independent of the stored source:

- `PartialPoints` refuses a part of a point together with another field, the first time too. With a version or `if_seq_no` it passes, because its replay gets 409. Alone it passes too: if its replay fails, the later update that replaced the point is replayed as well.
- An assignment creates a parent that is missing, null or an empty array. It does not replace a scalar or an array with elements, nor create a parent beside a dotted key, because each could erase a value.

**Rejected.** Refusing a part only if it merges into a stored point: that refusal would itself first appear in a replay. Refusing every incomplete object: under `ignore_malformed`, a feed of upserts may send `{}`.
Exempting `"location.lat"` with `"location.lon"`: a test showed that this pair fails beside a stored null.

**Cost.** An unversioned update with a part of a point and another field gets 400. Each unversioned update that is no attribute edit is split once more; not measured.

**What remains, and why.** Without versions, the replayed `{state: open}` has the bytes of a new write, so home must save it. No rule can foresee that a later update will leave too few bytes. The client does get the 400, and can send the whole document.
So no fix is possible while unversioned partial updates exist. Take the feed "set `state` to open", "set it to sold and add a long note", "remove the note, and add a long description". After the last, a new client may send the first two, with the same bytes and the same stored
source as a replay. The first must be saved, as any valid write is. The second exceeds `limits.max_document_bytes`, and must get 400 and change nothing. Refusing the first would refuse every update whose bytes were seen before, such as a second price of 50.

A replay also fails if a later update has stored a scalar or an array where a script assigns a member, or a point in another notation where an update has an object without a key of a point.

A third case remains too: a replayed unmapped `"sale.buyer"` lands beside the stored `"sale":null`, and the replayed null [does not clear it](288-update-keeps-other-spelling.md#unmapped-paths). Its fix [lost values](1111-dotted-key-moved-into-null.md), and was undone.

**Tests.** `FeedReplayTest`, and `--partial-point` and `--cleared-object` of the script below. The script `writes_unversioned_replay_keeps_outdated_content` and `PartialUpdateTest.clearsAnUnmappedDottedKeyAgainInAReplay` show the remainder, and are expected to fail.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for the limit on the size. It did not cover the reported case, which has been fixed since.

**Second reading,** by an independent model. The argument for what remains could not be refuted.
