# 350. Between the re-seed and `load`, every region served deleted documents

**Found by** a model, as a gap in the fix of [287](287-write-before-load-revives-deleted-document.md).

**How it showed.** A listing was deleted after the backup. The operator followed the procedure: restore, export, re-seed, load. From the re-seed until the load, every region served the listing again.

**Cause.** `load` read home's indexes and positions from the gateway's region, so it needed a region that follows home. The re-seed therefore had to copy the backup's state first.

**Fix.** `load` reads them from home (`GET /_history/home`), so it works before the re-seed. During a write hold, `reseed` only sets `WriteHold.reseedDeferred`. The catalog record that ends the hold is also the re-seed, so no change of leader can separate them. The regions see an ordinary re-seed.

**Rejected.** Refusing the re-seed during a hold: a script that follows the procedure of 0.3.0 would fail, or never re-seed. Re-seeding at the end of every hold: nobody would have confirmed the loss of the regions' data. Requiring a report of a mismatch when the hold ends: a new leader has none, and writes would stay refused.

**Tests.** `BackupIT.holdsWritesUntilEveryExportIsLoaded`, `ReseedPlannerTest`, which fails if the re-seed is not deferred.

**Cost.** Writes resume before the backfill instead of after it. So until a region has switched, it stays stale, and `refresh` there gets 504.

## After `reseed --before-load`

An independent model tester of the operator's tools showed on real processes that this option, which the manual prescribed for a rebuilt index, served deleted documents and a hidden field until the load.
Since [897](897-replaced-home-serves-backup.md), a re-seeded region answers 503 until the hold ends, whichever gateway began the re-seed. `recover` now repeats a rebuild, so the manual no longer needs the option.

**Tests.** Those of 897. The IT now demands 503 and `red` after that re-seed, where it had waited for `green`.

**The limit.** `resume-writes --skip-exports` and `restore --skip-exports` discard the later writes on purpose, so a re-seed after them serves the backup.
