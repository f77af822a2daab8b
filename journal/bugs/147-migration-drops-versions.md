# 147. The migration guide's copy dropped external versions

**Found by** an independent model tester of the fixes of the migration guide.

**How it showed.** After a repeated copy, the feed's next edit and delete got 409. A redelivered old version replaced a newer
document.

**Cause.** elasticdump sends no versions by default, so each copy counted from Tidemark's own. The fix of bug 29 had added the
advice to repeat it.

**Fix.** Both commands read the versions, and write them with `external_gte`.

**Tests.** `OpenSearchDifferentialIT`; the script `clients_migration_drops_versions`.

**Cost.** A copy fails on a destination document with a higher version.
