# 40. Stacked shingles or long field paths exhaust a heap

**Found by:** an independent model tester of large inputs.

**How it showed:** Twelve `shingle` filters ended a gateway or two leaders, and so did 950 fields below names of 45,000
characters.

**Cause:** Only the last filter's tokens were checked, and a path had no limit.

**Fix:** The budget of bug 36 charges each stage by the square of a token's length, in documents, searches, `_analyze` and
the compilation of synonyms. `DefinitionLimits` checks a new definition before it is compiled: paths, filters, components,
`copy_to` targets, sort fields and date formats. Stored definitions are exempt.

**Tests:** `AnalysisLimitsTest`; the script `stress_definition_ends_process`.

**Cost:** An index beyond these limits must be brought within them at its next rebuild.
