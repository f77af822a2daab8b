# 1482. `export` and `load` made a tombstone of 0.3.0 that of a versioned delete

**Found by** an independent model, by reading. A unit test confirmed it; it was not run on real processes.

**How it would show.** After a restore with this release, `_create` gets 410 for an id that release 0.3.0 has deleted after the backup, even with `allow_recreate`.

**Cause.** That release stored `_version` as the external version. Home tells such tombstones by their position, and `load` gives them a new one.

**Fix.** `export` applies home's rule (`VersionedDeletes`) at the old position, and writes such a tombstone as `earlier_delete`. At cluster version 0.3, which cannot store that, `load` omits it.

**Test.** `LogNodeExportTest.marksATombstoneOfRelease030AsUnversioned`.

**Cost.** None. A file that an earlier release has exported has no positions, so export again with this one.
