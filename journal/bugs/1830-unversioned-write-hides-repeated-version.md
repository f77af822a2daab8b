# 1830. After a counter update, `load` still wrote an `external_gte` put of version 10 over home's version 12

**Found by** an independent tester of the merge's fixes, on real processes. It is the rest of [1741](1741-load-writes-older-version-over-newer.md).

**How it showed.** The base had version 10. The cut-off old home confirmed another price with version 10, and then an unversioned counter. The new home confirmed a whole put with version 12. `load` stored the old home's price, and exited with 0.

**Cause.** `RowMerge` took the row for versioned only if its last write had a version. The put and the counter leave the same versions as one unversioned update.

**Fix.** Any changed row counts as versioned if the base's last write had a version. If home has a higher one, the row is named, and nothing is merged. [1760](1760-repeated-version-hides-reverting-write.md) alone would have named the row only after writing its price. In the other direction that rule names home's fields.

**Cost.** An unversioned write of the old home, even a sale, is named and not merged if the listing had an external version and the new home has a higher one.

**Test.** `RowMergeTest.doesNotMixARepeatedVersionBeforeAnUnversionedWriteWithALaterVersion`.

**A test of the fix,** by an independent model tester: no write was lost silently in 14,293 documents that both homes had written. In 118 of them, changes of different fields no longer merged. The message named only the two versions, so an operator could have discarded a sale. It now names the row's unsaved fields.
