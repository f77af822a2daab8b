# 900. An export lacked the indexing version

**Found by** an independent model tester of upgrades, on real processes.

**How it showed.** `load` created an index of release 0.3.0 with indexing version 4, which rejected two saved documents. A rebuild with an unchanged definition was undone without a message, so `nested` queries failed.

**Cause.** The export had only settings and mappings, and `load` created the index with a plain `PUT`.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), whose layouts have their indexing versions. `load` creates a missing index in the same way, and names a lower version at home as another layout.

**Test.** `CatalogRecoveryTest.keepsTheIdAndTheIndexingVersionOfEachIndex`.

**Cost.** That of [898](898-recover-omits-deleted-indexes.md).

**The limit.** A file that 0.4.0 has written has no indexing version. Export again with 0.5.0.
