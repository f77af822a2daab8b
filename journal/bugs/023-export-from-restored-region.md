# 23. `export` succeeded without rows from a region that follows the restored home

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Home's own region had followed the restored history, so it had the highest watermark. `export` wrote 0 of 100
rows, and exited with 0.

**Cause.** It noticed a followed home only if the watermark moved during the export, but writers are stopped then.

**Fix.** `export` refuses a region whose whole history home has. If home does not answer, it refuses to write an empty file from a
region that has passed a restore since the backup. The procedure now names the state `mismatch`.

**Tests.** `BackupIT`; the script `operator_export_from_restored_region`. The rule for a silent home has no test.

**Cost.** `export` waits up to 20 s for a home that has no leader.

**Tried or considered in vain.** Refusing every region that has passed a restore since the backup would also refuse the only copy
after a second loss of home with no newer backup.
