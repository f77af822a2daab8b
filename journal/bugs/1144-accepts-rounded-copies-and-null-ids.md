# 1144. `load` saves a fraction that an integer sub-field or `copy_to` target truncates

**Found by** an independent model tester, on real processes.

**How it showed.** `load` saves a fraction that an integer sub-field or `copy_to` target truncates.

**Cause.** `checkCopyTargets` ran only for string fields, and only with a format option.

**Fix.** `CopyChecks` lists every field that indexes a value, in each generation: its own, the targets of `copy_to` and of templates, and their sub-fields. Each checks the value as it is sent.
The templates are matched by the server's own class.

**Cost.** A mapping that truncates on purpose needs another client. The added time per value is not measured.

**Tests.** `SourceConverterTest.checksTheValueThatEachCopyReceives`, `checksTheValueThatATemplateCopies` and `readsTheTextOfACopyInTheFormatOfItsColumn`; the script `load_accepts_rounded_copies_and_null_ids`.
