# 16. A mapping change empties a field without confirmation

**Found by:** an independent model tester of rebuilds.

**How it showed:** After `enabled: false` on an object, or three changes around a dynamic template with `copy_to`, `must_not`
returned banned listings.

**Cause:** `MappingChanges` compared the declared fields, not what reaches them. Of templates it asked only whether any still
named the target.

**Fix:** It now follows each path of a value into a field. A field below a disabled object receives and copies nothing. A
template's copy counts as lost if the template changes or is shadowed, `date_detection` changes, an object stops being
dynamic, or a matched field is mapped without that `copy_to`. `index: false` needs confirmation even with doc values.

**Tests:** `MappingChangesTest`; the script `rebuild_unconfirmed_field_changes`.

**Cost:** The check reads no documents, so it also refuses a change that affects none. Under a copying template, `PUT
_mapping` now needs the same `copy_to` on a new field, which OpenSearch does not. That includes a date field.

**Rejected or tried in vain:** Exempting a date field from a `string` template if its format prints what date detection
recognizes. It let the differential test copy all of OpenSearch's dynamic Magento mapping, but `"2024"` is both a valid date and
a detected string, and stopped being copied (script `rebuild_date_field_loses_template_copy`). The exemption is removed, and that
test now expects the refusal. Failing the rebuild only for a stored value of that kind would leave later writes uncopied. Letting the
template go on copying such values would need a new indexing version, which replicas of 0.2.0 ignore (bug 135).
