# 1290. The status of an update reveals the size and presence of hidden values

**Found by** reading, during the fix of [922](922-script-error-reveals-hidden-number.md).

**How it shows.** A `write` key pads a document with an update, and bisects the length at which that gets 400. This yields the total length of the hidden values. If the refused update also overwrites a hidden key, it yields whether that key exists, and the length of its value, but none of its content. The limits on tokens and nested objects do the same.
Two refusals also tell that a hidden key exists: that of half a geo point, and that of a null beside a longer dotted key.

**Cause.** A merged source must be valid as a whole, because every replica indexes it whole.

**Why the size seems to have no fix.** Any bound on the stored size makes some update fail, and the key can reach that bound with padding of a known length. Counting only the visible members does not help, because the key can put its padding at a hidden path.
Rounding the hidden length does not either, because the padding finds the step. What remains is to refuse every update of a `write` key on such an index, or to have no bound, which lets one key end every node. No second reader has checked this argument yet.

**Open.** The two refusals that depend on presence could be made independent of the document. That was not tried, because the size already tells the same.

**Test.** `ScriptedUpdateTest.hasOneStatusWhateverTheSizeOfAHiddenValue`, which is expected to fail.

**Second reading** of the argument that no fix is possible, by an independent model. Refuted. Refuse an update of a key below `admin` if it supplies a concealed value, which `suppliesConcealedValue` decides without the document. Apply the limits of its other updates to the visible members only. The hidden part then grows only by a put or by `admin`, so a document stays within about twice each limit. The two refusals that tell presence are also left to try. For a `half_float`, a `scaled_float` or a fraction in an `integer`, increments also reveal the digits that the index does not have; no test shows that.
