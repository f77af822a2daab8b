# 350. Between the re-seed and `load`, every region served deleted documents

**Found by** a model, as a gap in the fix of [287](287-write-before-load-revives-deleted-document.md).

**How it showed.** A listing was deleted after the backup. The operator followed the procedure: restore, export, re-seed, load. From the re-seed until the load, every region served the listing again.

**Cause.** `load` read home's indexes and positions from the gateway's region, so it needed a region that follows home. The re-seed therefore had to copy the backup's state first.

**Fix.** `load` reads them from home (`GET /_history/home`), so it works before the re-seed. During a write hold, `reseed` only sets `WriteHold.reseedDeferred`. The catalog record that ends the hold is also the re-seed, so no change of leader can separate them. The regions see an ordinary re-seed.

**Rejected.** Refusing the re-seed during a hold: a script that follows the procedure of 0.3.0 would fail, or never re-seed. Re-seeding at the end of every hold: nobody would have confirmed the loss of the regions' data. Requiring a report of a mismatch when the hold ends: a new leader has none, and writes would stay refused.

**Tests.** `BackupIT.holdsWritesUntilEveryExportIsLoaded`, `ReseedPlannerTest`.

**Cost.** Writes resume before the backfill instead of after it. So until a region has switched, it stays stale, and `refresh` there gets 504.

**Not covered.** The backup's documents still show after `reseed --before-load`, which an export with another layout needs, because no rebuild can finish before the re-seed. So they do after a re-seed through a gateway of 0.3.0, or one without a hold that precedes the load.
