# 933. Catalog changes during a stalled read point ended a voting relay

**Found by** an independent model tester of crashes and stalls, on real processes.

**How it showed.** The catalog was near its limit of 4 MiB, and the node with the only replica was down. After about 105 changes of an alias, a second node ran out of heap, and again at its restart.

**Cause.** `RegisterStore` kept up to 256 decoded catalogs, whatever their size, and loaded them all at a start.

**Fix.** The store also bounds the characters of their definitions to 32 Mi, but keeps at least six catalogs. It evicts from the middle as before, also while it loads its files, and now never the catalog of the register or of the published point.

**Rejected.** Sharing equal layouts between catalogs: it does not bound a series of different definitions.

**Tests.** `RegisterStoreTest.boundsTheDefinitionsOfAStalledPointAndKeepsTheCatalogsInUse` and `boundsTheDefinitionsThatAnEarlierReleaseHasStored`.

**Cost.** With large definitions, a point that has stalled passes over more catalogs in one step. No format changes.
