# 242. A rebuild empties a field without confirmation

**Found by:** an independent model tester, as a lead.

**How it showed:** After a rebuild with `ignore_above: 0`, without the old `null_value`, or with `ignore_malformed` and another date `format` or
`coerce: false`, `exists` found no document. None needed `confirm_field_changes`.

**Cause:** The [safeguard](../rebuild-safeguards.md) deliberately compared no such parameter, although each has the effect of a dropped field on `must_not`.

**Fix:** `FieldMapping.findNarrowedParameter` reports each parameter by which a value that was indexed is skipped, or a null gets another value. A
change that rejects the document still needs no confirmation, because it fails the rebuild. Analyzers and normalizers still need none.

**Tests:** `MappingChangesTest.findsFieldsThatAreNoLongerIndexed`; the script `rebuild_drops_values_unconfirmed`.

**Cost:** Such a rebuild needs the confirmation even if no stored value is affected.
