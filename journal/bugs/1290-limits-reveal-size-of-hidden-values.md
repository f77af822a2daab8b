# 1290. The status of an update reveals the size and presence of hidden values

**Found by** reading, during the fix of [922](922-script-error-reveals-hidden-number.md). **Open for hidden values above about a quarter of the limit on a document.**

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

**What remains.** If an index operation or `admin` has stored over about a quarter of the limit (256 KiB by default) in hidden values and white space, padding still finds their length. Closing that would refuse such documents. The literal of a hidden, searchable number counts as visible,
so its length shows. An increment across zero shows whether a hidden integer field has a fraction.

**Tests.** `ScriptedUpdateTest`: `hasOneStatusWhateverTheSizeOfAHiddenValue`, `judgesAnUpdateOfAHiddenFieldWithoutTheDocument` and `revealsNoHiddenKeyByRefusingANullAtItsPrefix`. `hasOneStatusWhateverTheSizeOfAVeryLongHiddenValue` is expected to fail.
