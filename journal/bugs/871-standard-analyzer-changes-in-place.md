# 871. An analyzer named `standard` changed the index analyzer in place

**Found by** an independent model tester of features, on real processes. `PUT _settings` defined `analysis.analyzer.standard` and got 200. Of two equal documents, `match` then found only the later one, and a delete by query under `must_not` removed the earlier one.

**Cause.** Two functions resolved the name `default`. `Analyzers.getAnalyzer` fell back to the user's `standard`, and `listDefinitions`, which the in-place check compares, returned a constant.

**Fix.** `Analyzers.getDefinition` alone resolves it, so the check sees the definition that indexes. Up to indexing version 4 that stays the user's `standard`, and a change to it or to its filters needs a rebuild. From version 5 the default is the built-in analyzer, as in OpenSearch.

**The same mistake.** An analyzer named `keyword` replaced the analysis of keyword fields in `more_like_this`, suggestions and `_analyze`. They now use the built-in one; that part has no test of its own.
A new field whose `copy_to` names an attribute also changed how an existing field is updated. By reading, replicas then index the whole source, and no wrong answer was shown. Nothing proves it for the update tables, so it takes a rebuild.

**Cost.** The first rebuild of an index that defines `standard` changes its fields without an `analyzer`. An index whose `standard` was changed in place under 0.4.0 stays inconsistent until a rebuild; nothing records that change.

**Tests.** `DefinitionUpdateTest.requiresARebuildToChangeTheAnalyzerThatVersion4UsesByDefault`, `IndexingVersionTest.ignoresADefinitionNamedStandardForTheDefaultAnalyzerInVersion5`, `DefinitionUpdateTest.requiresARebuildToCopyToAnAttribute`.
