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

## The rebuild itself

**Found by** independent model testers of access and of upgrades. A rebuild needed no confirmation to remove a mask, enable `index`, add a `copy_to` or map a hidden field. The first rebuild after the upgrade to 0.4.0 indexed hidden fields inside `nested`.

**Cause.** `MappingChanges.findBreakingChanges` compared only the `_source` patterns.

**Fix.** It, the creation and the in-place change call `HiddenFields.listNewExposures`. `IndexedValues` describes each searchable field that receives a path's values, with its parameters and analysis, and an exposure is a description that the previous layout lacks.
The earlier comparison could not be reused as it was: it also reported a field that is no longer indexed, a new `search_analyzer`, and any change beside a copying template.

**A wrong guess:** that every new hidden field can need the confirmation. Shopware has `"includes": ["id", "autoIncrement"]`, and maps each custom field with `PUT _mapping`. So a field that only `includes` omit, in an object with `dynamic: true` or templates, needs none. Its preview still needs `admin`.

**Cost.** `PUT _mapping` cannot index any other hidden field; that takes a confirmed rebuild. So does a harmless change of a hidden field's parameters, and the first rebuild of indexing version 1 or 2 with an indexed hidden field.

**Tests:** `HiddenFieldsTest`, `RebuildTest.requiresAConfirmationForARebuildThatIndexesAHiddenField`, `DefinitionUpdateTest.requiresARebuildOnlyToIndexAHiddenField`.
