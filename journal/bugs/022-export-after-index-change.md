# 22. `export` and `load` lost writes if the definition of an index had changed after the backup

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Under a new alias, the file had none of 50 deletes. In a recreated index, 100 of 100 writes were dropped as
older. One relisted id ended the load of an index with `skip_writes_to_deleted`.

**Cause.** `export` looked the index up by name in the backup, and the file held only documents, although the definition was lost
too.

**Fix.** `export` resolves the name in the region, and matches the backup by index id, within the shared history. The header has
the definition in the region and in the backup. `ExportTarget` repeats the difference: it creates or replaces the index, and
changes settings and aliases. An export without rows is a valid file, and still creates its index.

**Tests.** `BackupIT.restoresABackupTakenUnderWritesAndReseedsTheRegions`; the script `operator_export_after_index_change`.

**Cost.** Loading an export needs the role `admin`, and can delete the restored predecessor of a recreated index. It does not if
that has a document that was written after the restore.

**Tried or considered in vain.** `load` does not repeat a lost rebuild, but exits with 1 and names it: the exported region may be
a canary, whose layout must not reach the others (bug 25).

The first version of this fix caused bug 143, and left bug 144.
