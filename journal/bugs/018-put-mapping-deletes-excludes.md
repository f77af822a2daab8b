# 18. `PUT _mapping` deletes `_source.excludes`

**Found by:** an independent model tester of rebuilds.

**How it showed:** After an addition with `"_source": {"enabled": true}`, every client got the excluded field.

**Cause:** A root key of the request replaced the existing one as a whole.

**Fix:** `_source` is merged by parameter, and a change of an existing list gets 400. Of the other root keys, `enabled`,
`dynamic` and `date_detection` pass the check of bug 16.

**Tests:** `MappingChangesTest.anAdditionKeepsTheExcludedFields`; the script `rebuild_put_mapping`.

**Cost:** Changing such a list needs `_rebuild`.
