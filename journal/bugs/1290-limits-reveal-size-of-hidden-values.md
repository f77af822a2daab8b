# 1290. The status of an update reveals the size and presence of hidden values

**Found by** reading, during the fix of [922](922-script-error-reveals-hidden-number.md). **Open for the fraction of a hidden integer.**

**How it showed.** A `write` key padded a document with an update, and bisected the length at which that got 400. This yielded the total length of the hidden values. If the refused update also overwrote a hidden key, it yielded whether that key exists, and the length of its value.
Two refusals also told that a hidden key exists: that of half a geo point, and that of a null beside a longer dotted key. Increments moved the unindexed digits of a hidden number into the index.

**Cause.** A merged source must be valid as a whole, because every replica indexes it whole.

**Fix.** An update of a key below `admin` cannot reach the limit. `RestrictedUpdateLimits` gives the visible members half of it, and the concealed paths that the definition names a quarter, in equal shares. Those paths are finite, and a new value replaces the old one, so
the request alone decides. White space would be padding that neither share counts, so it is removed. A part of a hidden point gets 403, whatever is stored. The check of a null ignores hidden keys. An increment of a hidden field needs an integer type and an integer operand.
The limits on tokens and nested objects are unchanged: they count only what is indexed, and so open to searches.

On real processes, with no hidden value and with 1, 100 and 200,000 bytes, the longest padding was 1,048,558, 1,048,543, 1,048,444 and 848,544 bytes. It is now 524,273 each time.

**Wrong guess.** The first argument said that no fix exists, because the key can put its padding at a hidden path. A second reader refuted it: the request alone shows that.

**Rejected.**

- Refusing every update that supplies a concealed value. A feed of upserts would need `admin`, and could then read the values.
- Applying the whole limit to the visible members only. A document could reach twice the limit, and `load` would refuse its exported row.
- Refusing every null at a path that may have a hidden key below it. Under `*.secret`, that is every unmapped null.

**Cost.** Such a key gets 403 for an update of an unnamed hidden path or above its share, and for a fractional increment of a hidden field. It gets 400 for an update of a document with over half the limit in visible fields. A null keeps a hidden dotted key below an unmapped path ([288](288-update-keeps-other-spelling.md#unmapped-paths)).
Each of its updates is split and matched against the patterns once more; not measured.

**Hidden searchable numbers.** Their literals counted as visible, so padding found the length of `1.23456` in a `long`, or of a malformed string. They now count as every other hidden value. So they take part in the shares, and an array of them above its share gets 403.

**What remained in 0.5.0.** If an index operation or `admin` has stored over about a quarter of the limit (256 KiB by default) in hidden values and white space, padding still finds their length. An increment across zero shows whether a hidden integer field has a fraction.

**Why no rule closes it** (a second reader has refuted this for the length; see below). Take two documents with the same visible fields: one without hidden values, and one that a hidden value fills to the limit. An update that adds a visible field must have one status for both. There are three ways:

| rule | what it breaks |
| --- | --- |
| Both get 400 or 403. | No `write` key can lengthen any document in such an index, not even from `open` to `sold_out`. |
| The second document cannot exist: index operations get the shares too. | Programs of 0.4.0 that hide a large attachment or vector. Such documents are also stored already, and a rebuild can hide any field. |
| Both get 200. | The second document exceeds the limit, so `load` refuses its exported row: a backup would lack a confirmed document. An update by `admin` would be refused too. |

The third rule could give `load` and `admin` a higher limit. But what `admin` may store is then the second document, and the argument applies to that limit. Only an unlimited `load` ends that, and the heap budgets rest on the limit.
A refusal of every update of a document with large hidden values would reveal one bit instead of the length, but a `write` key could no longer mark such a listing as sold.

For the fraction, `1` and `1.5` are both indexed as 1, and less 2 they are indexed as -1 and 0. Equal results need a wrong sum or the loss of the fraction, and a refusal reveals it as well. What is left is to refuse every increment of a hidden field, which ends hidden counters.

**The second reader's verdict**, by reasoning; nothing was built.

*For the length, the argument fails, and a fix is left to try.* It assumes that one limit on the total length decides what may be stored. The limit can have two parts instead: at most L bytes of hidden values from an index operation or `admin`, and at most L visible bytes.
A restricted update already keeps the visible part within L/2, and adds at most L/4 at named paths, however often it runs. So from documents of at most L, such updates reach at most 1.75 L, and they need no check of the total. Both documents get 200.
`load` must then accept those documents, and `admin` must be able to update them, but neither has to accept a *hidden* part above 1.25 L. So the "second document" does not return at the higher limit, and `load` stays bounded.
The work is in the rest: the heap budgets must allow for 1.75 L, nodes of an earlier release must not get such a document, and a change of the filter moves bytes between the parts, so it must validate the stored documents.

*For the fraction, the conclusion holds, but one option is missing.* The indexed value is public, so a refusal may depend on it. Refusing an increment whose indexed value reaches or crosses 0 from below, or crosses it from above, ends the example, and keeps counters that stay at or above 0.
It does not close the leak: `-0.5` and `0` are both indexed as 0, and plus 1 as 0 and 1. Closing that refuses the first increment of every counter. Refusing fractions in new documents would not cover the stored ones.

**Tests.** `ScriptedUpdateTest`: `hasOneStatusWhateverTheSizeOfAHiddenValue`, `judgesAnUpdateOfAHiddenFieldWithoutTheDocument` and `revealsNoHiddenKeyByRefusingANullAtItsPrefix`.

## The fix of the length in 0.6.0

It is the second reader's design (`DocumentLengthLimits`). From cluster version 0.6, a restricted update has no limit on the total below 2 L, which it cannot reach.

| write | limit |
| --- | --- |
| An index operation, an upsert, or an update by `admin` of a document within L | L, as before |
| A restricted update | The shares, so at most 1.75 L |
| An update by `admin` of a document above L | 2 L, and its hidden part may not grow beyond L |
| A row of an export | 2 L |

The work found a second channel. Within 32 bytes per field of L, an attribute update became a put, which the change feed shows. In an index that hides fields, that margin now lies below 2 L.
A script stopped at the first statement whose result exceeded L, and relied on the later refusal. It now stops at 2 L, or it would have saved a partial result.

**Cost.** One comparison per write. A document of such an index can have 1.75 MB under the default limit. A gateway already accepted updates of over 2 L, and the index nodes' budgets do not use the setting.

**Tests.** `hasOneStatusWhateverTheSizeOfAVeryLongHiddenValue` and `letsAdminUpdateAndLoadADocumentAboveTheLimitButNotGrowItsHiddenValues` fail without the fix.
On real processes, with a hidden value of 1 and of 1,048,000 bytes, a padding of 524,000 bytes got 200 both times, and one of 524,400 got 400. `admin` then updated the larger document, and a bulk accepted it as an exported row.

**What remains.** The fraction, for which the second reader found no fix; `indexesOneSumWhateverTheFractionOfAHiddenInteger` is the expected failure.
The length still shows if the setting exceeds about 8.5 MB, because a Raft entry holds 15 MB, if the setting was lowered, or if a rebuild hides further fields of a document that is already above L.
