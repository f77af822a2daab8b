# 921. A template's `copy_to` revealed a hidden, unmapped field

**Found by** an independent model tester of access. With a catch-all template, a `read` key got the terms of an excluded, unmapped address from `_explain` and the suggester. The `copy_to` or multi-field of a hidden field without `index` and `doc_values` did the same.

**Cause.** No check ran at a creation, and a rebuild compared only the `_source` patterns.

**Fix.** `HiddenFields.listNewExposures` runs at every creation, in-place change, rebuild and dry run; see [291](291-generation-reveals-hidden-field.md). It lists the hidden values that a definition indexes only through other fields, unless the previous definition did so too. A creation takes `confirm_field_changes` for that.

A template counts if its path conditions can match a hidden path, or one below it, in a dynamic object. `match`, `unmatch` and `match_mapping_type` exclude nothing: the hidden key can hold an object with any other names and types.

**Rejected.** Skipping hidden paths in indexing version 5. An index with `"includes": ["id"]` would silently lose every copied value, and a delete by query would turn that into a loss.

**Cost.** Such a definition gets 400 until it is confirmed. An existing index keeps leaking until its mapping is corrected; the changelog has the steps.

**Tests.** `HiddenFieldsTest.findsTheHiddenFieldsThatADefinitionCopies`, `RebuildTest.requiresAConfirmationForAnIndexWhoseTemplateCopiesAHiddenField`. `HiddenFieldsTest.reportsEveryHiddenValueThatRandomLayoutsIndex` compares the function with the fields that indexing yields.
