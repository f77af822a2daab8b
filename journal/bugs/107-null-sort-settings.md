# 107. A rebuild refuses null sort settings

**Found by:** an independent model tester of clients' histories.

**How it showed:** `sort.field: null` with `sort.order: null` got 400.

**Cause:** Nulls were removed only at the top level and under `analysis`.

**Fix:** Nulls inside `sort` or an analysis component are removed. If all given parameters are null, the others are kept, and
a null `sort.field` removes the sort.

**Tests:** `LayoutsTest.removesNullSortSettings`; the script `history_rebuild_refuses_null_sort`.

**Cost:** None.
