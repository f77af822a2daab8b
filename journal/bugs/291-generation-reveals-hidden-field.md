# 291. Another generation reveals a hidden field

**Found by:** an independent model tester (the preview). The other two ways were found by reading, and then by tests.

| way | how it showed | fix |
| --- | --- | --- |
| A preview | A rebuild changed only the normalizer of an excluded field, to index just the domain of an address. With `?generation=1`, a `read` key got whole addresses. | It needs `admin`. |
| A rollback | It restored such a normalizer unconfirmed. | It needs `confirm_field_changes=_source`. |
| A region that awaits its cutover | It returned a field that the new mapping excludes, also after `PUT _mapping` was acknowledged. The fix of [223](223-new-hidden-field-in-lagging-region.md) covers only new fields of strict indexes. | From the first cutover anywhere, it applies both `_source` filters. |

A point in time ends at its region's cutover, and takes no `generation`. Until then it gets the second filter too.

**Cause:** The preview compared mappings, and the rollback only `_source` filters. [155](155-preview-indexes-hidden-field.md) had assumed that a field which both
generations index reveals the same. Now both call `HiddenFields.listExposedFields`, which also compares the indexing version and each field's analyzer or normalizer with its components.

**Tests:** `GenerationPreviewTest.needsAnAdminIfItAnalyzesAHiddenFieldDifferently`, `RebuildTest.requiresAConfirmationForARollbackThatUnmasksAHiddenField`, `PendingSourceFilterTest`.

**Cost:** A harmless change of a hidden field's analyzer also needs `admin` for a preview, and a confirmation for a rollback. A response that is labelled with the old
generation can lack a field of its sources; its matches, scores and aggregations are those of that generation alone. A node of 0.3.0 ignores the second filter.

**Rejected:**
- Comparing all of `analysis`: new synonyms for titles would end previews with `read` keys on every index that hides a field.
- Refusing searches of a changed hidden field in a region that awaits its cutover. A mask cannot be told from a synonym, so a rebuild of an index that excludes
  its descriptions would stop their searches in four regions. Indexed values thus stay readable until the region's own cutover.
- Applying a canary's filter in the regions that a manual cutover holds back: a wrong `includes` would break every region, and the rollback of one region would restore nothing.
