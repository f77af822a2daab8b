# 872. A template's `copy_to` skipped unmapped fields inside `nested`

**Found by** reading, and shown on real processes by an independent model tester of features. A search of the target omitted the document with status 200, and a delete by query under `must_not` removed it.

**Cause.** `SourceParser.findProperty` treated an unmapped key of a nested object as a value without an index, and never asked the templates.

**Fix.** From indexing version 5, the templates apply there, and copy to the outer document. Where they do not apply, `SkippedCopies` refuses a search or pattern that reads a possible target with 400: in earlier generations, and below a second level of `nested`. It decides from the mapping alone.
The check of a rebuild for lost copies now looks into nested objects too.

**Rejected.** Refusing such mappings: earlier generations need the refusal of searches anyway, and OpenSearch accepts them.

**Cost.** An earlier index with a copying template and a dynamic nested object refuses searches of the target until its rebuild, even if no document has such a value. That rebuild fails if a copied value does not fit its target.

**Tests.** `NestedQueryTest.findsTheUnmappedValuesThatATemplateCopies`, `NestedMappingTest.refusesTheTargetOfATemplateThatSkipsItsValues`, `MappingChangesTest.findsTheValuesThatATemplateNoLongerCopies`.
