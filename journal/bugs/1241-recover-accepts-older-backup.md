# 1241. `recover` accepted an older backup than the restored one, and deleted listings returned

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A listing was created between two backups, and deleted after the second, from which home was restored. The relays' logs had expired. `recover --backup FIRST --allow-missing-deletes` exited with 0, and the listing was searchable again.

**Cause.** Without the logs, an export derives deletes from the ids of the given backup. Home had later ids.

**Fix.** An export fails if it must derive deletes after the position that home shares, from a backup that ends before it. While home is down that position is unknown, so the file has the end of the gap, and `load` makes the same check.

**Test.** `IndexExportTest.refusesToDeriveDeletesFromABackupThatIsOlderThanHome`; `ExportTargetTest.refusesDeletesThatWereDerivedFromAnOlderBackup`.

**Cost.** With `--allow-missing-deletes`, an export reads the deletes of the relays' logs twice.
