# 285. A counter update made the sale's delete fail

**Found by** an independent model tester, in a trial as a marketplace.

**How it showed.** Index with external version 10, send one `_update`, and delete with external version 11: 409, and the listing stayed on sale.

**Cause.** An external version was compared with `_version`, which every unversioned write raises. OpenSearch does the same.

**Fix.** Each id keeps its last external version beside `_version`: in records, the store, Lucene and exports. `VersionRules` compares only with that.
[The design](../external-versions.md) has the options. An unversioned delete at the highest `_version`, which also got 409, now succeeds.

**Tests.** `FeedReplayTest`, `WriteRulesTest`, `StoreModelTest` (leaders and checkpoints), `LuceneWriterTest`, `BackupIT` (backup, `export` and `load`).

**Cost.** Usually one byte per record of an id that has had both versioned and unversioned writes. The `_version` of such an id can exceed its external version.

## Documents of 0.3.0: open

An independent model tester of writes showed the same 409 after an upgrade: 0.3.0 stored "version 10 and one update" as version 11.

**Fix, in part.** A delete now passes at a version equal to `_version`, if the document was last written before cluster version 0.5. It also passes after unversioned attribute updates, such as a counter's, since the last put of 0.3.0.
[The table](../external-versions.md#documents-of-030) has the rules. `WriteRulesTest.trustsNoExternalVersionFromBeforeTheUpgrade` and
`acceptsOnlyADeleteAtTheNextExternalVersionAfterOneUpdateOfAnEarlierRelease` show them. The cost is one put instead of an attribute update, at the first versioned write of each such document.

**What remains, and why.** After two or more updates under 0.3.0, the stored state equals that of a document at a higher database version, whose outdated delete must be refused. The data to tell them apart was never stored: "version 10 and two updates" and "version 12" have the same record, and the delete at 11 must pass on the first and spare the second. So no fix is possible, and the 409 is the answer that loses nothing. After one update, an index operation at 11
gets 409 too, since it could overwrite a confirmed version 11. So does a versioned update, which could repeat an increment. So does the delete, if an update before cluster version 0.6 was no attribute update ([1602](1602-recovered-put-blocks-versioned-delete.md)). An unversioned delete works. To repair an index, load the database into a new one. The script `upgrade_earlier_updates_block_versioned_delete` shows it, and is expected to fail.

**Second reading** of the argument that no fix is possible, by an independent model. Holds after two or more updates. It named two cases after one update. The fix covers the delete after attribute updates. The equal index operation was built, and [overwrote confirmed writes](1554-assignment-and-equal-version-overwrite.md), so it was undone.

**Second reading,** by an independent model. A further reader could not refute the argument for what remains.
