# 1721. Some updates still tell a `write` key whether a hidden member exists (open)

**Found by** an independent model tester of the fix of 1631, on real processes.

**How it shows.** In each row, the role `read` gets the two documents alike, but the last update has different statuses. No value shows.

| filter | documents | updates | cause |
| --- | --- | --- | --- |
| Excludes `bids.limit` | `{"bids":[{"limit":7}]}`, `{"bids":[]}` | `{"bids.probe":1}`, then `{"bids":null,"price":2}` | `UnmappedPrefixes` takes `[]` as already cleared, but not an array of hidden elements. |
| Includes `bids.state` | The same | `ctx._source.bids.state = 'open'` | `UpdateScript.isReplaceable` ignores `includes`. |
| Excludes `bids.limit`, which is `nested` | `{"bids":{"limit":7}}`, `{"bids":{}}` | `{"bids.limit":0}` | The dotted key moves into the object only if the member exists, and is invalid otherwise. |

The tester's fuzzer also told such documents apart by `noop`, by the type of a change in the feed, and by an empty parent in the result.

**Fix of the first row.** An array without a visible scalar counts as an empty one, if `excludes` can hide a path below it. Both get 200. Omitting the refusal for every such path would also have kept a dotted key beside a cleared array of visible elements ([288](288-update-keeps-other-spelling.md#unmapped-paths)).

**Fix of the third row.** A key below `admin` gets 403 for a dotted key into a `nested` field, if that path is hidden or its object may contain a hidden one. The request alone decides. The cost is that it must send `{"bids":{"limit":0}}` instead.

**Fix of the fuzzer's differences.** `HiddenMemberTest` applies 26 updates to 19 documents under each kind of filter, and compares all that a client sees. It found ten differences, of which these rules end eight:

| difference | rule |
| --- | --- |
| `noop`, and the type of a change | An empty object beside a possible hidden member counts as setting a hidden value, and so does any value at a parent that `includes` omit. The request alone decides. |
| An empty parent in the result | A merge drops a supplied `{}` only beside a *visible* dotted key. |
| The text of a script's error | It has no details if any parent of a field is hidden. |

The cost: under `includes: ["offer.state"]`, a repeated `{"offer": {"state": "sold"}}` is a put, and no `noop`. An index that hides nothing pays nothing.

**Open: the second row.** Under `includes`, an array of hidden elements reads as a missing parent, so treating `[]` differently would only move the leak. No rule was built, because each of these does more harm than the one bit:

| rule | what it breaks |
| --- | --- |
| 403 for every assignment below a parent that `includes` may omit | `ctx._source.offer.state = 'sold'` works in 0.4.0 under `includes: ["offer.state"]` or `["offer.*"]`. After an upgrade, the sold listing would stay. |
| 400 whenever the parent reads as missing | A replay would fail on a parent that a later update has cleared, and drop the script's other fields. That is 880 again. |
| 200, replacing the array | It silently deletes the hidden elements. |
| 200, writing the dotted key `"bids.state"` beside the array | The visible source then shows the difference, unless a missing parent gets that spelling too, which changes the result of every such script. |

**Tests.** `HiddenMemberTest`, whose `revealsNoOmittedParentByAnAssignment` is expected to fail. `ScriptedUpdateTest`: `judgesANullBesideALongerKeyByTheVisibleElements` and `revealsNoHiddenMemberOfANestedFieldByADottedKey`. `security_null_reveals_hidden_elements` is expected to fail, in its case `included`.
