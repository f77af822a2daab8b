# 144. `load` did not report a cutover or a rollback that the restore had lost

**Found by** an independent model tester of the fixes of `export` and `load`, before their release.

**How it showed.** The backup was taken during a rebuild. After the load, which exited with 0, the index had the replaced layout.

**Cause.** `load` compared the layouts only if the exported generation had begun after the shared position. A generation begins
long before its cutover.

**Fix.** It always compares them.

**Tests.** `BackupIT`; the script `operator_load_misses_lost_cutover`.

**Cost.** `load` also exits with 1, after saving the rows, if the difference is intended, as between a canary and another region.
