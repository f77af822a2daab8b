# 284. `_delete_by_query` deletes by the old analysis

**Found by:** an independent model tester, as a gap in the fixes of [256](256-delete-by-query-ignores-widened-field.md) and [260](260-delete-by-query-ignores-widened-type.md).

**How it showed:** A rebuild added a normalizer or a synonym, or changed a date format. A `must_not` query matched nothing in the region that had switched. As a
delete in a region that had not, it deleted all 100 listings.

**Cause:** The gateway had a list of the changes by which a field gains values, and that list lacked these.

**Fix:** The [index condition](../index-condition.md) compares whole definitions. The list is deleted.

**Tests:** `DeleteByQueryConditionTest`, `IndexConditionTest`.

**Cost:** A region that has not switched refuses every delete by query of the index, also one of unchanged fields.
