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
_mapping` now needs the same `copy_to` on a new field, which OpenSearch does not. A date field is exempt from a `string`
template if its format prints what date detection recognizes; a value such as `"2024"` then stops being copied unconfirmed.

**Rejected or tried in vain:** The first version assumed that any field may hold any JSON type. It refused Magento's addition
of a date field, which the differential test showed.

**Still open:** the script `rebuild_date_field_loses_template_copy` shows what remains, and is expected to fail.
