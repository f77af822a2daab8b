# 285. A counter update made the sale's delete fail

**Found by** an independent model tester, in a trial as a marketplace.

**How it showed.** Index with external version 10, send one `_update`, and delete with external version 11: 409, and the listing stayed on sale.

**Cause.** An external version was compared with `_version`, which every unversioned write raises. OpenSearch does the same.

**Fix.** Each id keeps its last external version beside `_version`: in records, the store, Lucene and exports. `VersionRules` compares only with that.
[The design](../external-versions.md) has the options. An unversioned delete at the highest `_version`, which also got 409, now succeeds.

**Tests.** `FeedReplayTest`, `WriteRulesTest`, `StoreModelTest` (leaders and checkpoints), `LuceneWriterTest`, `BackupIT` (backup, `export` and `load`).

**Cost.** Usually one byte per record of an id that has had both versioned and unversioned writes. The `_version` of such an id can exceed its external version.
A document that an earlier release has updated keeps the consumed versions.
