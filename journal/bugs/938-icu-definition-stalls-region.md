# 938. ICU sets escaped the step limit, and stalled every index for 14 s

**Found by** an independent model tester, on real processes.

**How it showed.** 300 filters with 90 Unicode properties each took 14 s to accept, and the next write stopped the region for as long. One later run had only the slow change, probably because the shard's nodes had already compiled it.

**Cause.** No steps were charged for a set or a transform. A writer also compiled every changed layout in the apply path, even if only a search analyzer had changed.

**Fix.** Each set, property, character name and transform costs 125,000 steps; they took 0.04 to 2.3 ms on busy cores. A transform is charged for each use in an analyzer, because each use creates it again. A writer keeps its schema
until the mappings change, since `DefinitionUpdate` refuses any other change that affects indexing.

**Cost.** A new or changed definition may have 2,000 of those. A stored one still opens, as slowly as before. A change of the mappings is still compiled in the apply path, within the definition's limit of steps.

**Tests.** `AnalysisComponentsTest.limitsTheUnicodePropertiesOfANewDefinition` and `LuceneWriterTest.compilesNoSearchAnalyzerWhileItAppliesARecord`. In `stress_icu_definition_stalls_region`, the change gets 400 after 2.2 s.
