# 1721. Some updates still tell a `write` key whether a hidden member exists (open)

**Found by** an independent model tester of the fix of 1631, on real processes.

**How it shows.** In each row, the role `read` gets the two documents alike, but the last update has different statuses. No value shows.

| filter | documents | updates | cause |
| --- | --- | --- | --- |
| Excludes `bids.limit` | `{"bids":[{"limit":7}]}`, `{"bids":[]}` | `{"bids.probe":1}`, then `{"bids":null,"price":2}` | `UnmappedPrefixes` takes `[]` as already cleared, but not an array of hidden elements. |
| Includes `bids.state` | The same | `ctx._source.bids.state = 'open'` | `UpdateScript.isReplaceable` ignores `includes`. |
| Excludes `bids.limit`, which is `nested` | `{"bids":{"limit":7}}`, `{"bids":{}}` | `{"bids.limit":0}` | The dotted key moves into the object only if the member exists, and is invalid otherwise. |

The tester's fuzzer also told such documents apart by `noop`, by the type of a change in the feed, and by an empty parent in the result.

**Open.** No fix has been built, for lack of time. Each row could be decided without the document: the first by omitting the refusal if a descendant may be hidden, the others by a 403. The second 403 would refuse ordinary assignments under `includes`.

**Test.** `security_null_reveals_hidden_elements`, which is expected to fail.
