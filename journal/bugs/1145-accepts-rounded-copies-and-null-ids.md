# 1145. `load` merges rows whose id is `NaN`, `Null`, `#REF!`, or `"NULL"` in NDJSON

**Found by** an independent model tester, on real processes.

**How it showed.** `load` merges rows whose id is `NaN`, `Null`, `#REF!`, or `"NULL"` in NDJSON.

**Cause.** `NULL_CELLS` had five case-sensitive entries, and applied only to CSV.

**Fix.** `IdCheck` rejects the nulls of databases and programs in any case, and the error values of spreadsheets by their shape, in every file format. A string that may be a real id, such as `NA`, `None` or `?`, passes once,
and its repetition is rejected, so no two such rows become one document.

**Rejected.** Refusing every repeated id. A file of changes repeats ids on purpose, and the check would hold all ids in memory. A placeholder of the file's own, such as `unknown` or `0`, cannot be told from such an id; the summary counts its rows as replaced.

**Cost.** Only a row with `_source` can have the id `NaN`.

**Tests.** `SourceConverterTest.rejectsANullIdInEveryFileFormat` and `rejectsTheRepetitionOfAnIdThatMayBeAMissingValue`; the script `load_accepts_rounded_copies_and_null_ids --ids`.
