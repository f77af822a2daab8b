# 341. A null for one key erased the keys that continue it with a dot

**Found by** a test of the fix of [288](288-update-keeps-other-spelling.md). No release had it.

**How it showed.** With default settings, the unmapped `{"sizes":{"9":1,"9.5":2}}` was updated with `{"sizes":{"9":null}}`. It got 200, and size 9.5 was gone.
An empty array or an array of objects did the same, as did host names and version numbers as keys.

**Cause.** Such values were taken to replace an object, and `9.5` to be a member of the object `9`.

**Fix.** A value replaces longer keys only at a path that some generation maps. The objects of an array still replace the values of their own paths; the property test found that a first version of this fix kept those.

**Tests.** `PartialUpdateTest.keepsALongerKeyBesideAnUnmappedPath`. One row and the reference rule of `DottedPathResolverTest` had asserted the removal.

**Rejected.** Keeping the longer key only beside a stored scalar at the shorter one. A repeated update, or one for a size that was never stored, would still erase it.

**Cost.** `{"sale":null}` does not clear an unmapped `"sale.state"`, so it [gets 400](288-update-keeps-other-spelling.md#unmapped-paths). `{"sale.state":null}` clears it.
Nothing tells the two meanings apart, and a kept value can still be removed, while an erased one cannot be recovered.
