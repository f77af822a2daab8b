# 185. A rebuild whose mappings omit `_source` exposes hidden fields

**Found by:** an independent model tester, who saw it once.

**How it showed:** An index had `_source.excludes: [seller_email]`. After a rebuild with only `properties` in its mappings, every get returned
the address.

**Cause:** New mappings replace the old ones as a whole, and the check for breaking changes looked only at indexed fields.

**Fix:** A rebuild needs `_source` in `confirm_field_changes` unless the new `excludes` cover each old one, and the old `includes` cover each
new one. A dry run lists it. A definition may have at most 1,024 such patterns, beyond which no read of a source worked anyway.

**Tests:** `SourceFilterChangesTest`; the script `security_rebuild_exposes_hidden_fields`.

**Cost:** The two lists are compared separately, so replacing `excludes` by equivalent `includes` needs the confirmation too.

**Rejected:** Keeping the old `_source` when the mappings omit it: the output of `GET /{index}` from before a change would no longer restore that state.
