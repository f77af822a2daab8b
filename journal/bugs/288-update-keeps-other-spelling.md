# 288. An update with another spelling of a path kept the old value

**Found by** an independent model tester. **Open for [unmapped paths](#unmapped-paths).**

**How it showed.** `{"sale":{"state":"open"}}`, updated with `{"sale.state":"sold"}`, still matched `open`. So did the reverse, and `{"sale":null}` did not clear `{"sale.state":"open"}`.

**Cause.** Indexing reads a dotted key as a path, but the merge compared literal keys. The source then had both values.

**Fix.** The literal merge is unchanged, and notes whether it has met a dotted key. Only then does `DottedPathResolver` group the members by path, remove the stored values that the patch
replaces, and move each new value to the stored key. [The rules](../../docs/writes.md#partial-updates) cover unmapped and disabled objects too, since a rebuild may map them.

**Tests.** `PartialUpdateTest`; `DottedPathResolverTest`, which compares 20,000 seeded pairs with a merge of flattened documents.

**Cost.** Microseconds for one merge into a listing of 900 bytes: the median and range of five alternating runs on a busy machine. An earlier three runs gave 1.0 to 2.2 and 1.7 to 2.8 in the first row.

| update | 0.3.0 | now |
| --- | --- | --- |
| A price, without dotted keys | 1.9 (1.8 to 2.0) | 1.8 (1.5 to 2.3) |
| A price, beside a dotted key | 1.7 (1.5 to 1.9) | 5.6 (5.0 to 5.9) |
| Another spelling | 1.7 (1.7 to 2.0), with a wrong result | 11.4 (10.7 to 11.7) |

**Rejected.**

- Expanding all dotted keys of the source. It changes untouched parts of `_source`.
- Removing the old value and appending the new key. Search is right, but a client that reads `sale.state` from the nested object finds nothing.
- Expanding the patch's dotted keys. `{"offers.state":"sold"}` would then replace the array `offers`, with all its prices.
- Letting every value replace the longer keys below it. In an unmapped object whose keys are host names, an update of `example.com` would delete `example.com.au`. At first a null still did ([341](341-null-erases-longer-key.md)).
- Letting the last of two spellings in one patch win. `doc_as_upsert` would give a new document both values and an existing one only the last.

## Unmapped paths

**Found by** an independent model tester of writes, after [341](341-null-erases-longer-key.md) had made a null keep the longer keys of an unmapped path.

**How it showed.** `{"sale":null}` got 200 and kept `"sale.state"`, which searches matched through a template's copy, or after a rebuild. In a replay, `{"sale.buyer":"anna"}` landed beside the stored null, and the replayed null did not clear it.

**Fix.** `UnmappedPrefixes` keeps an update from guessing. A null or an empty array gets 400 if a stored value would remain under a longer key. The keys count as independent if the patch has both, if the shorter one
has a scalar or is already cleared, or if the dot is between two digits, as in the manual's example.
A path that is already cleared gets the 400 too if the update changes nothing else, because that drops no field. The cost is a second merge of each update that changes nothing, and a 400 for the retry of such an update.

**Undone.** A first version did more, and a tester found three regressions in it. It moved a dotted key into a stored null ([1111](1111-dotted-key-moved-into-null.md)), refused an array of objects unless it equalled the stored one
([1110](1110-cleared-path-error-confirms-hidden-value.md)), and refused an object in a script ([1112](1112-object-assignment-refused.md)).

**Rejected.**

- Counting a path that a template copies as mapped. Most templates copy every path, so 341 would return.
- A 400 for every dotted key beside a stored null. Setting `sale.buyer` after `sale` was cleared is plain use, and in a replay the 400 would drop the update's other fields.
- Moving a dotted key into the null. The next value of the shorter key erases it.
- Removing the stored null when a dotted key arrives. That changes a field that the update does not name, and a later mapping may give it a `null_value`.
- A 400 for every null that is already stored. A replay of `{"state":"sold","weight":null}` beside `"weight.unit"` would then lose `sold`.

**Cost.** One kind of update that got 200 now gets 400, with the remedy in the reason.

**Tests.** `DottedPathResolverTest.refusesToPutAClearedPathBesideAValueThatMayBeBelowIt`, `UpdateShortcutTest`. Expected to fail: `PartialUpdateTest.clearsAnUnmappedDottedKeyAgainInAReplay`.

**What remains.** As in 0.4.0, an unmapped `"sale.buyer"` stays, with status 200, if `sale` is set to null while it is already null, together with another change, as in a replay. It also stays if `sale` gets an array that is not empty, if a script assigns an object to it,
or if either key is hidden ([1290](1290-limits-reveal-size-of-hidden-values.md)). A template's copy or a later rebuild then finds the value. Mapping `sale`, or sending both keys, avoids it.
No rule can save these updates and be right. The source `{"a":null,"a.b":1}` and the update `{"a":null}` arise both where `a.b` is a path, and must go, and where it is a host name, and must stay (341). Home stores nothing that tells them apart.
The same holds for an array or an assigned object. Only a 400 is right in both, and each such 400 is a known worse bug: in a replay it drops the update's other fields and undoes a sale (880), in a script it was 1112, and at a hidden path it is the leak 1110.

A document that an earlier release gave both values keeps them until those keys are written again: nothing tells them from values that were indexed on purpose.
The property test found that a patch with both a null and an empty object for one path can report `updated` when it is repeated, though no value changes.

**Second reading** of the argument that no fix is possible, by an independent model. Holds: no saved result is right for both readings. "Each such 400 is worse" does not hold for a repeated null at a visible path in an update that changes nothing else, which now gets 400.

**Second reading,** by an independent model. The argument for what remains could not be refuted.
