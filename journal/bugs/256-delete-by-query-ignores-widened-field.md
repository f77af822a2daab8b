# 256. `_delete_by_query` misses the values that a newer generation adds to an existing field

**Found by:** an independent model tester, as a gap in the fix of [230](230-delete-by-query-ignores-new-field.md).

**How it showed:** A rebuild enabled an object, removed `ignore_above` or added a `null_value`. In a region that had not switched, a delete with
`must_not` on such a value deleted the listing that had it.

**Cause:** Every field of the served mapping counted as complete.

**Fix:** The delete also gets 412 for a field that the served generation does not index, or indexes under a narrower parameter.

**Tests:** `AddedFieldTest.refusesADeletionThatMissesNewValuesOfAnExistingField`; the script `rebuild_delete_by_query_ignores_widened_field`.

**Cost:** Such a delete must wait for the cutover, or go to another region. A changed type or analyzer still has the served generation's meaning.
