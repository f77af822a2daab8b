# 155. A preview returns the indexed values of a hidden field

**Found by:** an independent model tester of clients, as a gap in the fix of [148](148-preview-returns-excluded-fields.md).

**How it showed:** A rebuild dropped the mapping of an excluded field, to close its indexed values. With `?generation=1`, a `read` key
still got them from `docvalue_fields`, a sort and an aggregation, also for documents that were written later.

**Cause:** The check compared only the two `_source` filters.

**Fix:** A preview also needs `admin` if a hidden field, one of its multi-fields or a target of its `copy_to` has another definition
than in the active generation (`HiddenFields`).

**Rejected:** demanding `admin` whenever the mappings differ. That would end canaries with `read` keys on every index that hides a field.
Different analysis settings need no `admin` for the same reason: the field is indexed in both generations.
Nor do equal mappings under indexing versions 1 and 2, which differ in `copy_to`: release 0.1.0 refuses `_source`, so version 1 hides no field.

**Tests:** `GenerationPreviewTest.needsAnAdminIfItIndexesMoreOfAHiddenField`; the script `security_preview_returns_unindexed_values`.

**Cost:** If the index hides fields, every preview of different mappings with a copying template needs `admin`.
