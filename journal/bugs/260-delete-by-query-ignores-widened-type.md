# 260. `_delete_by_query` misses the values that a wider type adds

**Found by:** an independent model tester of clients, as a gap in the fix of [256](256-delete-by-query-ignores-widened-field.md).

**How it showed:** A rebuild changed an `integer` with `ignore_malformed` to `long`. In a region that had not switched, `must_not` with `exists` deleted the listing with a large value.

**Cause:** `AddedFields` compared parameters, but not types.

**Fix:** A field whose type differs counts as incomplete, so the delete gets 412.

**Tests:** `AddedFieldTest.refusesADeletionThatMissesTheValuesOfAWiderType`; the script `rebuild_delete_by_query_ignores_widened_type`.

**Cost:** A delete on any retyped field must wait for the region's cutover, or go to another region.
