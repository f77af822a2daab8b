# 244. `collapse` by a field named `_score` returns one group

**Found by:** an independent model tester of search, as a lead.

**How it showed:** Three documents with different values gave one hit, and `docvalue_fields` omitted the field. OpenSearch returned three.

**Cause:** `docvalue_fields`, from which `collapse` reads its keys, always skipped that name, because Magento requests it without mapping it.

**Fix:** It is skipped only if it is unmapped.

**Tests:** `AmbiguousNamesTest.collapsesByAMappedFieldNamedScore`; the script `search_rare_names_and_parameters_differ score_field`.

**Cost:** None.
