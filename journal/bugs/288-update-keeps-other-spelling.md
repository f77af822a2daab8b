# 288. An update with another spelling of a path kept the old value

**Found by** an independent model tester.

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

**What remains.** A document that an earlier release gave both values keeps them until that path is written again: nothing tells them from two values that were indexed on purpose.
The property test found that a patch with both a null and an empty object for one path can report `updated` when it is repeated, though no value changes.
